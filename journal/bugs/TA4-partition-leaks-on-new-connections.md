# TA4: a partition silently spared a new connection's first bytes (also TA5)

State: fixed

**Found by** a test of faults between machines.

**How it showed.** Raw TCP requests crossed a partition for 5 s after their server restarted (TA4), and at any time on a link that lost 2% of its packets (TA5). `fault list` showed nothing.

**Cause.** The server took bytes for an outsider's if their Hello was unproven, lost or late. The client had tagged the connection, so its agent reported no untagged traffic.

**Fix.** A fault goes by an unproven Hello. While a fault names senders, a client repeats its Hello until it is answered, and the server holds the first bytes, for up to 2 s, if a process at that address has said that it is dialling.
If that message is lost too, the bytes pass, and the fault is listed as failed once any Hello comes. A client that reads before its server's Hello does the same (`live/unknown_sender.go`).

**Test.** `TestAPartitionHoldsBytesWhoseHelloIsUnproven`, `TestAPartitionHoldsBytesWhoseHelloIsDue` and `TestAFaultFailsIfAHelloComesAfterItsBytes` in `internal/shim/live`.

**Cost.** Under such a fault, an unrecorded client that shares its address with a recorded one can wait for that one's Hello. A ring's header has one more field.
