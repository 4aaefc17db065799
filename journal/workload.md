# The workload, and how it is measured

Every figure that Reprise publishes comes from Larkspur, so a workload that flatters the recorder would make them all false.
This page says what was chosen to keep that from happening. Measurements here are from a shared, busy 32-core machine;
the results themselves are in [measurements-0.1.md](measurements-0.1.md).

## The race

It had to be real (no flag decides it), to turn on exactly one message, and to happen unprovoked in a short demo.

| Design | Why not, or why |
|---|---|
| Claim, wait a grace period for rival claims, then confirm | Wrong only when a message outlasts the grace. The stand-in's links have a fixed delay, so it would never fail without an injected fault. |
| A lease from a home region that expires before its renewal arrives | The same objection, and three messages are involved, so there is no one right message to delay. |
| **Decide locally, then send the other regions a notice** | Wrong whenever the rival's order beats the notice. One message on each side, and the margin is a number that the service knows. |

A rival orders 15% of booked shipments, an exponentially distributed time later, 600 ms on average. The link's delay alone then sets
the rate of double bookings: with no delay, 120 stock processes gave 0 in 235 contests and 138 near misses. The refusal carries how long the region had known
of the holder, so the load generator reports each near miss's exact margin with no clock shared between hosts.

## The traffic

Every message carries a fresh manifest whose size is log-normal. A median of 1 KB and a mean of 2 KB fix its spread: the ratio
of the two is exp(σ²/2), so σ is about 1.2. One request in twenty messages fixes the fan-out at about nine RPCs a request.
A test measures all this on a running fleet, and `examples/larkspur/README.md` has its figures.

- The first manifests compressed 3.7 times, not 3. One more random field in each line brought that to 3.2. The test compresses one
  process's traffic, since a gateway passes payloads along and a whole fleet's would compress by repetition.
- Manifests are one string, not repeated protobuf messages. Heavy decoding would add CPU that is the same stock and recorded, and so would
  hide the shim's share of it. (It would also make replay look worse, since replay saves the kernel's work but not the service's.)
- A caller knows about eight desks, not all 2,000. The first way of dealing them out left some processes with no caller at
  many sizes, which would have been idle processes counted as busy ones. A test now checks every size from 12 to 300, and the large ones.
- At 120 processes the busiest served 1,559 calls while the median served 316 and the quietest 132.
- One binary plays every service. Builds are quick and a window holds one executable, which flatters a window's size: a real
  fleet would have one for each service. The benchmarks count log, payloads and checkpoints without it.
- Retries hide a lot. In one trial a desk failed to start at all, and 3,491 requests were answered with no error. So errors seen by customers
  say little about whether a fault struck; the benchmark logs each strike and its target.

## The benchmarks

- They drive the command line, as an engineer would, and take CPU from `/proc` and from the kernel's account of waited children.
  The one look inside is the checkpoint pause, read from the ring's header.
- A target is held against every run, not the median.
- The stock fleet has no simulated links, since only the shim can delay a message. That charges the simulation's CPU to Reprise.
  `-simulate=false` takes it out, and only then are the two fleets' latencies shown side by side.
- The fault schedule is a file, `bench/schedule.txt`, and a test fails if the code stops producing it. It was fixed before the first run.
  Faults come from outside, as signals, except link cuts, which only the stand-in can make without root.
- Windows begin wherever the run does, not on an epoch's boundary. Each is pulled once, with no waiting, a minute at most after the last fault ends.
  One counts as exact only if `pull`, `check` and `replay` all succeed and every line printed in replay was printed live, in that order.
- The first runs were all exact, which a blind judge would also report. So two failures were planted in a run of six windows: a service's live
  output was emptied early on, and an agent was frozen for good near the end. The two windows with that output failed, as did the three past the freeze.

## Wrong guesses

- That 200 windows at 120 processes would be limited by time. It is disk: short epochs multiply checkpoints, and a heap full of fresh paperwork,
  garbage included, leaves little to deduplicate.
- That a fleet would replay at about the cost of one service. One service with an outside client has all its inputs at hand and runs hot; a fleet takes turns, a message at a time.
- That tags would be the same size at 12 processes as at 120. They are 7 and 11.5 bytes at full load. The comparison with 1,200 needs the same rate for each process, since that moves them too.
