# N: in a rerun, a dial reaches a listener that has only the other family of addresses

State: fixed

**How it showed.** Found by a review of the fix for [N-rerun-binds-a-taken-address](N-rerun-binds-a-taken-address.md). After a delay, a dial of `127.0.0.1` reached a listener of `tcp6`, and nothing was listed. Linux refuses it.
**Cause.** A socket that was bound to every address was taken to have those of both families.
**Fix.** One of IPv4 has only those of IPv4, and one with `IPV6_V6ONLY` only those of IPv6. A checkpoint now says which listeners and bound datagram sockets have that option.
**Test.** `TestADialReachesOnlyAListenerThatHasItsFamily` and `TestADialOfIPv4ReachesAnOldListenerOfIPv6OnlyIfThatHasBothFamilies` in `internal/rerun/simkernel`; `TestACheckpointSaysWhetherAListenerHasOnlyIPv6` and `TestASecondSocketOnAPortIsSaidToHaveOnlyIPv6Too` in `internal/shim/live`
**Cost.** A new connection through a proxy that changes the family is now answered as the outside's is. A checkpoint makes one `getsockopt` for each listener of IPv6, and has a new flag, which 0.4 ignores. The older listeners of a service that 0.4 built are still taken to have both families. Reasoned.
**Checked.** In the same rerun the dial is now refused.
A tester dialled four listeners that were older than the checkpoint, each by five spellings of its address, and reran with delays of 1 ms and 300 ms. Of the 20 dials, 17 went as they had live. The three of IPv4 to the listener of `tcp6` were refused live, and got through in both reruns. The first rerun listed nothing at all. The flag in the checkpoint was added for that.
With the flag, at b87385c, another tester repeated that: all 20 dials went as they had live, in both reruns. Then 45 dials went to 27 older sockets of TCP and UDP: of one family and of both, in pairs on one port, with `SO_REUSEPORT`, with the option set by hand, and copied through a file. All went as they had live in two reruns and in a rerun of a rerun, and a bind of IPv4 beside `tcp6` succeeded. One commit earlier, 9 of the 45 went otherwise.
Inherited sockets and one bound to port 0 held too, and 0.4.0 checked and replayed a window with the flag.
What broke it was a process that bound a second socket of `udp6` to its port and closed the first. Datagrams of IPv4 were refused live, and answered in 6 reruns of 6, with nothing listed. If the first stayed open they were answered too, and the rerun listed only that the port had several descriptors. The option is now read as each socket is bound, and that script passes. Nobody else has tried to break that last change.
