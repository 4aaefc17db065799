# N: in a rerun, a dial reaches a listener that has only the other family of addresses

State: fixed

**How it showed.** Found by a review of the fix for [N-rerun-binds-a-taken-address](N-rerun-binds-a-taken-address.md). After a delay, a dial of `127.0.0.1` reached a listener of `tcp6`, and nothing was listed. Linux refuses it.
**Cause.** A socket that was bound to every address was taken to have those of both families.
**Fix.** One of IPv4 has only those of IPv4, and one with `IPV6_V6ONLY` only those of IPv6. A checkpoint now says which listeners have that option, and which of the datagram sockets that are listed for tags.
**Test.** `TestADialReachesOnlyAListenerThatHasItsFamily` and `TestADialOfIPv4ReachesAnOldListenerOfIPv6OnlyIfThatHasBothFamilies` in `internal/rerun/world`; `TestACheckpointSaysWhetherAListenerHasOnlyIPv6` in `internal/shim/live`
**Cost.** A new connection through a proxy that changes the family is now answered as the outside's is. A checkpoint makes one `getsockopt` for each listener of IPv6, and has a new flag, which 0.4 ignores. The older listeners of a service that 0.4 built are still taken to have both families. Reasoned.
**Checked.** In the same rerun the dial is now refused.
A tester dialled four listeners that were older than the checkpoint, each by five spellings of its address, and reran with delays of 1 ms and 300 ms. Of the 20 dials, 17 went as they had live. The three of IPv4 to the listener of `tcp6` were refused live, and got through in both reruns. The first rerun listed nothing at all. The flag in the checkpoint was added for that.
