# N: in a rerun, a dial reaches a listener that has only the other family of addresses

State: partly fixed

**How it showed.** Found by a review of the fix for [N-rerun-binds-a-taken-address](N-rerun-binds-a-taken-address.md). After a delay, a dial of `127.0.0.1` reached a listener of `tcp6`, and nothing was listed. Linux refuses it.
**Cause.** A socket that was bound to every address was taken to have those of both families.
**Fix.** One of IPv4 has only those of IPv4, and one with `IPV6_V6ONLY` only those of IPv6.
**Tried.** A listener of `tcp6` that is older than the checkpoint, as most listeners are, still takes a dial of IPv4, and nothing is listed. A checkpoint does not say whether a socket has `IPV6_V6ONLY`. No fix was built. To list every such dial would list most dials of an ordinary Go server. Left to try: to put the option in the checkpoint, or to learn it from a dial that the recording shows to have been refused.
**Test.** `TestADialReachesOnlyAListenerThatHasItsFamily` in `internal/rerun/world`; for what is left, `TestKnownIssueADialOfIPv4ReachesAnOldListenerOfIPv6` there
**Cost.** A new connection through a proxy that changes the family is now answered as the outside's is. Reasoned.
**Checked.** In the same rerun the dial is now refused.
A tester dialled four listeners that were older than the checkpoint, each by five spellings of its address, and reran with delays of 1 ms and 300 ms. Of the 20 dials, 17 went as they had live. The three of IPv4 to the listener of `tcp6` were refused live, and got through in both reruns. The first rerun listed nothing at all.
