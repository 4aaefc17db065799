# N: in a rerun, a dial reaches a listener that has only the other family of addresses

State: fixed

**How it showed.** Found by a review of the fix for [N-rerun-binds-a-taken-address](N-rerun-binds-a-taken-address.md). After a delay, a dial of `127.0.0.1` reached a listener of `tcp6`, and nothing was listed. Linux refuses it.
**Cause.** A socket that was bound to every address was taken to have those of both families.
**Fix.** One of IPv4 has only those of IPv4, and one with `IPV6_V6ONLY` only those of IPv6.
**Test.** `TestADialReachesOnlyAListenerThatHasItsFamily` in `internal/rerun/world`
**Cost.** A new connection through a proxy that changes the family is now answered as the outside's is. A socket of IPv6 that is older than the checkpoint is still taken to have both families, as Go's has by default, and a dial does not list that. Reasoned.
**Checked.** In the same rerun the dial is now refused.
