# Keeping the fleet's time

Figures are from a shared, busy machine (load average 25 to 100), or from the simulation in `internal/fleettime/steer_test.go`.

## The problem

A hybrid logical clock keeps order whatever the physical time under it, as long as readers follow their tags ([wild-clocks.md](wild-clocks.md) is about when they do not). But three things depend on that time. A clock that runs ahead
drags everyone who hears from it. A cut seals only when the slowest host's clock has passed it. And an engineer asks for a window by the time
on the wall. We are to expect 200 ms of skew between wall clocks, steps, and one clock that is wild.

| Option | Against |
|---|---|
| Each host's wall clock | One host an hour ahead stamps the whole fleet an hour ahead, or makes a hole at every receiver. A step back stalls its promises. |
| Require NTP or PTP | The skew above is what operators have with it. A recorder is needed most when something else is misconfigured. |
| One recorder as master | Needs an election across clusters, and everyone steps when the master changes or is cut off. |
| Every recorder steers to the median of all wall clocks | Our first design, dropped on paper. A recorder that restarts while another is dead takes the median of a different set, and settles up to 200 ms from the rest, for good. |
| **Recorders steer to the median of each other's fleet time, and are pulled weakly to the median wall clock** | Two constants to choose. |

Everything is an offset from `CLOCK_MONOTONIC`. A sample is NTP's: assume that the reading was made halfway through the call, and of the last 8 s
believe the call with the shortest round trip. A call that had to connect first is thrown away, because its handshake is all on the way out.

The slew towards agreement is 1,000 ppm, and the pull towards the wall clocks 100 ppm. The ratio is the point: recorders that hear different wall clocks are
pulled apart ten times more slowly than they are drawn together. A minority that is cut off is not pulled at all. Agents only follow their own cluster's
recorders, and never read their wall clock. The offset is saved beside the kernel's boot id, so a node that restarts goes on from where it was, even if it can reach nobody.

## Numbers

Nine simulated recorders for 600 s, ten seeds: crystals within 50 ppm, wall clocks within 100 ms of the truth, 40 to 90 ms each way, and up to 2 ms of jitter each way.

| Scenario | Widest disagreement | Furthest from the truth |
|---|---|---|
| Undisturbed | 1.1 ms | 63 ms |
| One wall clock jumps between an hour ahead and a day behind | 1.1 ms | 77 ms |
| A cluster is cut off for 30 s in every 100 | 2.2 ms | 62 ms |
| A machine restarts, and forgets the time, every 20 s | 1.1 ms | 63 ms |

On the stand-in, with the same delays and hosts skewed by 200 ms, all share one monotonic clock, so the error can be read off directly:
the three hosts' offsets were within 64 µs of each other, and the nine recorders' within 207 µs. Its links are symmetric. On real ones,
half of any asymmetry becomes error, as with NTP. We have not measured that.

## What we got wrong

A recorder that had heard from nobody for 5 s founded the fleet's time on its own wall clock, and those that started later adopted it. So the one
wild clock had only to start first. Now founding takes three wall clocks, or two that agree within 5 s, or all that there are.

The saved offset had no checksum, since it was "only a hint". It was believed at once, and no clock then stepped back, so it was no hint at all. An outside
test flipped one bit of it, which put a host 13 minutes ahead; its tags then made holes all over the fleet, and nothing healed. Now it has a checksum, and a node that starts
listens for half a second and takes the recorders' time if that is far from its own. The same question, asked of our other files, found that the roster in etcd had no checksum either.

The same test then froze recorders and agents together. A call that had spanned the freeze of 10 s was the only fresh sample, its "halfway" was 5 s wrong, and the agent leapt 5 s
ahead. We had counted on the call's timeout, which a frozen caller does not see. Such samples are now dropped, and no answer is taken to have been more than 200 ms on its way back, so none can cause a false leap.
Both bugs were in the steps, and none in the slewing that the simulation covers.

## What remains

- The page that services read holds an offset and no rate, so slowing a clock is a step back of at most 110 µs, ten times a second. Stamps and promises do not fall for that, since each is also at least the last.
- If most recorders' wall clocks are wrong when a fleet is founded, so is its time, and it is put right at only 9 s a day.
