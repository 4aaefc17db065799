# N-fault-misses-a-sender-with-no-tags: a fault that names a recorded sender spares its connections that have no tags

State: fixed

**How it showed.** At 6d8862b, a delay, a reset and a partition `from: n1, to: n2` never fired on connections to a listener with `SO_REUSEPORT`, and `fault apply` gave no warning. They fired on the other transports that were tried. The window shows truly which messages passed.
**Cause.** A fault fires in the receiver, which knows the sender only from its tags. With none, the sender is `outside`, although a window later pairs the two ends. A listener with `SO_REUSEPORT` had no entry in the directory, so it got none.
**Fix.** Up to four recorded processes that share a TCP or UDP port now have numbered entries. A client sends its tags to them all until one answers, and then tells the others to drop them. If none answers, as when an unrecorded process has the connection, it stops. `fault apply` refuses a fault, before any host hears of it, if two processes that it names are known to talk without tags. Each agent that allows faults reports the listeners' addresses at which its processes have had TCP bytes with no tags in the last 10 s, or have such a connection open. Both ends must report one address, and one of them must have a listener with no entry (a fifth sharer, one that is inherited, blocks or was given to a child, or one in another network namespace) or a connection whose tags get no answer, as behind a firewall. If one end has such a socket and no report joins the two, the fault is applied with a warning, as in 0.4. A rerun gives a new connection to the listener that took it live, and lists as assumed which process gets a shared port's datagrams.
Since 0.6, HTTP and gRPC messages name their sender in a header, so faults fire on them through NAT and proxies, and a partition holds each message. Agents also report digests of each untagged stream's first bytes, by which `fault apply` finds the two ends of a translated one, and refuses. [The options](../links.md) are in the journal.
Unix streams are reported and paired in the same way.
Datagrams, and calls with no header, are reported too. Whatever cannot be matched makes the fault's reach `unknown`, and a fault that fails later says so in the log. A partition holds a body as it is read, and a request to a private host has a header through a forward proxy. [The design](../fault-coverage.md) has a page.
**Test.** `TestAFaultKnowsTheSendersToASharedPort`, `TestARerunKeepsToTheProcessesThatShareAPort`, `TestAFaultThatWouldSpareAListenerWithNoTagsIsRefused` and `TestBehindAFirewallAFaultFiresOrIsRefused` in `test/fleet`; the tests in `internal/shim/live/sharers_test.go`; `TestLinksAndFaultsCrossRealProxies`, `TestLinksAndFaultsCrossTranslatedAddresses` and `TestAFaultThatSparesATranslatedStreamIsRefused`, `TestAFaultThatSparesAUnixStreamIsRefused`, `TestAPartitionHoldsBodiesAndForwardedRequests` and `TestAFaultOnTrafficWithNoTagsIsRefusedOrFailsOrIsUnknown` in `test/fleet`; the tests of `internal/fault/coverage`
**Cost.** A look-up of an unlisted address tries four more files, or eight for a loopback address. A shared port's first listen now waits for other machines, as others do. Until one answers, each sharer gets each tag; for datagrams it always does, their payloads are kept, and equal ones in a backlog name no write. Services and agents of 0.4 ignore the numbered entries, and so send no tags there, as before. All reasoned.
**Checked.** A review found two new bugs in the first fix, and both are fixed: [harmless faults were refused](N-harmless-fault-is-refused.md), and [a sharer took another's tags](N-sharer-takes-anothers-tags.md). Three recorded servers and an unrecorded one shared a port for 40 s, and each closed, drained and restarted every few seconds. All 23,000 answers, to two recorded clients and an outside one, were to their own requests. The window passed `check` and replayed, and each of its 32,000 deliveries named its true sender. A write that an unrecorded sharer took has the peer `unknown`. The test that replaced that of the warning has the same six faults, and is as strict.
