# N: the embedded etcd still dials a recorder whose certificate is revoked

State: open

**How it showed.** With a recorder's certificate in `revoked`, its holder listened at that recorder's address. Its calls were refused and no data was copied to or from it, but the others' etcd opened Raft streams to it. So it keeps a say in the roster.
**Cause.** etcd makes its own connections to its peers, and checks only the authority and the name.
**Tried.** etcd's `TLSInfo` has no hook for that check, and reads a revocation list only for incoming connections. Removing a member when the recorder's own calls meet a revoked certificate does not stop a holder who answers etcd alone. Next, have etcd dial through the recorder. Until then, also move that recorder to `retiring`, which removes its member, and then out of the config.
**Test.** `TestKnownIssueEtcdDialsARevokedRecorder` in `internal/recorder`
**Cost.** None.
