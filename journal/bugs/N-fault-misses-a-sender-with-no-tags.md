# N-fault-misses-a-sender-with-no-tags: a fault that names a recorded sender spares its connections that have no tags

State: partly fixed

**How it showed.** At 6d8862b, a delay, a reset and a partition `from: n1, to: n2` never fired on connections to a listener with `SO_REUSEPORT`, and `fault apply` gave no warning. They fired on the other transports that were tried. The window shows truly which messages passed.
**Cause.** A fault fires in the receiver, which knows the sender only from its tags. With none, the sender is `outside`, although a window later pairs the two ends. A listener with `SO_REUSEPORT` had no entry in the directory, so it got none.
**Fix.** Up to four recorded processes that share a TCP or UDP port now have numbered entries. A client sends its tags to them all until one answers, and then tells the others to drop them. If none answers, as when an unrecorded process has the connection, it stops. Where a process that the fault names is known to lack tags, `fault apply` withdraws the fault and fails, where it used to warn. That is a listener with no entry (a fifth sharer, one that is inherited, blocks or was given to a child, or one in another network namespace), or a connection that has had bytes and no answer to its tags, as behind a firewall. A rerun gives a new connection to the listener that took it live, and lists as assumed which process gets a shared port's datagrams.
**Tried.** A fault still spares a connection whose destination address is translated. Its client dials an address that no directory lists, and its server accepts from one that no process has named. Each then sees just what it would if the other were unrecorded, which the fault must spare, and to refuse both would refuse every fault on a service with outside traffic. Also spared is a connection or listener without tags that is not open when `fault apply` runs. For those, firing at the sender is left to try; it needs the receivers' names in the directory, and a second implementation of each kind of fault, live and in reruns, which was not built.
**Test.** `TestAFaultKnowsTheSendersToASharedPort`, `TestARerunKeepsToTheProcessesThatShareAPort`, `TestAFaultThatWouldSpareAListenerWithNoTagsIsRefused` and `TestAFaultIsRefusedBehindAFirewall` in `test/fleet`; the tests in `internal/shim/live/sharers_test.go`; for what remains, `TestKnownIssueAFaultMissesASenderWhoseAddressIsTranslated` in `test/fleet`
**Cost.** A look-up of an unlisted address tries four more files, or eight for a loopback address. A shared port's first listen now waits for other machines, as others do. Until one answers, each sharer gets each tag; for datagrams it always does, their payloads are kept, and equal ones in a backlog name no write. A fault that only might spare something is refused. Services and agents of 0.4 ignore the numbered entries, and so send no tags there, as before. All reasoned.
