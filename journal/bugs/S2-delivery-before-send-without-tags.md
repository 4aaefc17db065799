# S2: without tags, a delivery can be stored before its send

State: partly fixed

**How it showed.** On a connection between two recorded services that had no tags, three windows of five had such a delivery.
**Cause.** Only tags move a reader's clock past the writer's.
**Fix.** Fewer connections lack tags: those whose listener became known late, those of a service with its own epoll, and datagrams between machines now have them. A read whose tag is missing is flagged, and `why` says `unknown` of it. Where UDP to the `companion_ports` is blocked, behind address translation or `SO_REUSEPORT`, and on a pod network, the stored order still rests on the clocks, but is no longer given as fact: such a delivery and its effects are `order_uncertain` (P2), and `check` counts the deliveries whose order it could not check. Next: pair the two ends afterwards by their addresses and byte counts, and restamp.
**Test.** `TestKnownIssueAFirewallLeavesDeliveriesUnordered` in `test/fleet`; `TestAReadWhoseTagIsLostSaysSo` in `test/conformance`
**Cost.** None.
**Checked.** An untagged write is a way out, so the narrower `order_uncertain` still marks whatever is stored before its send. A blocking read has no tag either: see N-blocking-read-has-no-sender. Restamping was not tried.
