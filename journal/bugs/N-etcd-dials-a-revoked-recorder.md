# N: the embedded etcd still dials a recorder whose certificate is revoked

State: fixed

**How it showed.** With a recorder's certificate in `revoked`, its holder listened at that recorder's address. Its calls were refused and no data was copied to or from it, but the others' etcd opened Raft streams to it. So it kept a say in the roster.
**Cause.** etcd makes its own connections to its peers, and checks only the authority and the name. It has no hook for another check.
**Fix.** While `revoked` has an entry that could name a recorder, etcd is not given the authority. The member makes a handshake with each recorder, and gives etcd only the certificates that are valid and not revoked. The client of an operator's etcd now checks the list too.
**Test.** `TestEtcdTellsARevokedRecorderNothing` in `internal/store/recorder`, which was the known issue's test, and now counts etcd's handshakes instead of waiting a minute; `TestEtcdTrustsAPeerOnceItHasAGoodCertificate` in `internal/store/roster/etcd`
**Cost.** Reasoned, and only with such an entry: a handshake with each recorder every 2 s. Where recorders have certificates of their own, a member restarts when it first sees one that was not there as it started, so the roster may have no leader for a few seconds.
**Checked.** Three recorders had a revocation listed from the start, with a shared certificate and then with their own, while two services were recorded. Each was killed in turn, then all; one came back empty; and one was revoked while running and given another certificate. New time was sealed within 4 s of each step. Members restarted at most four times, and never with the shared certificate. The test fails if etcd is given the authority.
