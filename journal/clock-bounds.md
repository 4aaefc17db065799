# Bounding the clocks by measurement

## The problem

A cause that passes through a client or a database carries no tag, so only clocks can order it. 0.5 ordered the processes of one kernel by its monotonic clock, and left
the rest to the fleet's time, which agents steer to within a millisecond or so. A client's turn between two hosts takes 0.1 ms.

`TestStepsThroughAClientAreStoredInOrderAcrossMachines` has two network and time namespaces, no fault, and 3,000 steps. Before this change, three runs stored 104, 37 and 5 steps
before their cause, and `check` said "in causal order". Doubt was a constant, 250 ms, widened by three detectors of faulty clocks and clones, each of which had a known issue. The end of a window was closed by the same constant.

## What was built

| Question | Answer | Assumes |
|---|---|---|
| What is the best order? | Offsets that satisfy every measured bound (`Estimate`) | Steady clocks over 4 s |
| What is proved? | Chains of exchanges (`Watermarks`) | No clock runs backwards |
| Is the cut closed? | The watermark at the cut, in the seal and again in `pull` | The same, with the two exceptions below |

**Exchanges** are the `Clock` calls that agents and recorders already made, so there is no new port. They are now made four times a second in bursts of three, of which the fastest is logged; once a second between nodes of one kernel.
Recorders write no summaries, so each hands its own exchanges to the next agent that calls. Each is so stored once, and losing some only widens a bound.

**The estimate** is solved twice a second from the 4 s that end half a second earlier. Bellman-Ford from one recorder gives the greatest and the least solution; their mean is a solution too, and is then centred.
`pairing` orders each return from the outside after every way out that this timeline puts earlier, as it did for one kernel. Six runs of that test then stored 0, 0, 0, 0, 0 and 51 steps early. The least gap between steps was 80 to 113 µs, and the worst-case resolution that `check` reported was 0.8 to 1.6 ms, on 32 cores with a load of 100 to 480.
The 51 were all marked, and had followed their causes within that resolution, which is all that the test demands. So these exchanges are about as slow as a quick client's turn, and do not always order it.

**A watermark** is found around a pivot, an instant on a recorder's clock. Messages lead backwards from it to a last reading on each host, and forwards to a first one. Each summary gives the range of its events' readings and stamps, which turns those into two stamps.
In the model in `clockbounds_test.go` (three clusters 20 to 50 ms apart), a cause can be stamped 0.51 to 0.69 s after its effect for all that is proved. That is over twice the old constant, so there are more marks between machines, not fewer.

## Options

| Option | Why not |
|---|---|
| UDP probes between neighbouring hosts, as Huygens has | They bounded a virtual link to ±9 µs, but need an open port and a directory of hosts. They remain the way to a finer resolution, as do the kernel's timestamps on the calls to recorders. |
| Steer the fleet's time better | A stamp that a tag has raised can still overtake an outside effect, and nothing would be proved. |
| Replace every stamp by the corrected clock | It would list unrelated events alike in every subset of processes, which raising does not. But stamps may only rise, since the seal goes by them, so every event would move to the fastest clock, and reruns, parts and `diff` all read stamps. Not built. |
| Store the offsets in the seal | They are a function of the summaries, which are stored. The window keeps only what queries need: watermarks, and which hosts share a kernel. |
| Prove order by offsets and a limit on drift | Intervals of 1 ms in place of 500. A paused virtual machine breaks any such limit, and that was the known issue. |
| A floor that recorders announce once every host has passed it | One silent host stops it for all, which undoes a verdict for each process. The graph gives a watermark for any set of hosts. |
| Prove that two hosts share a kernel by boot id and detectors of clones | Deleted. Equal kernels count only if one node reached the other over loopback, and the readings agree. |

## Wrong guesses

- **A fixed margin in the seal, and the proof only in `pull`.** Then `windows` could call time sealed that `pull` refuses for good. The seal now runs the same proof.
- **One set of hosts for the whole verdict.** Seed 9000013 took back a seal: a host joined later, and the closure of earlier time then wanted its logs. The seal now proves each stretch for the clocks that had begun by then.
- **Waiting for a watermark without limit.** A pull in a long outage would have to read all of it, and seed 9000019 stopped reading too soon. After 2 minutes of later logs, a cut counts as closed. Its events stay marked.
- **Dating an exchange by the agent's clock,** and then **dating a recorder's by when it was handed over.** Either can misplace the two sides of a partition against each other. Neither was shown to be the cause of a failure: seeds 9000030 and 9000050, which prompted them, were a mistake in the new oracle and the spreading of a jump.
- **Spreading a jump over the 4 s in which a clock has no solution.** In seed 9000135 a clock jumped by 40 s, and stamps that had been right were raised by seconds, out of their window. Each exchange of that time now gives a knot. That was not enough for a host that was cut off as its clock stood still: in seeds 9200063 and 9200105 its last good events rose into the hole that followed. Between two knots that no drift explains, the last offset now holds.
- **Following chains through hosts too, from every pivot.** The watermarks of `BenchmarkLargeFleet` took 72 s of wall time, and then 10 s on the same busy machine. Chains now pass only through recorders, and a window keeps fewer pivots, which widened the intervals from 0.42-0.52 s.
- **Bounding stamps by the leads alone.** A clock that jumped an hour within one summary gave intervals of two hours. A summary also gives its least and greatest stamp now.

## What is left

The time-out of 2 minutes, and the second proof in `pull`, have since been [deleted](closing-cuts.md).

- Two assumptions. An absent host's stamps, and those after a host's last exchange ever, are taken to be at most 5 s behind. And 2 minutes of later logs close a cut.
- A clock that jumps is misplaced between two of its exchanges, or for as long as it is cut off. The estimate for such a time depends on [its next exchange, and no later one](bugs/N-two-windows-disagree-on-a-cut.md).
- Cost at scale. `BenchmarkLargeFleet` has 999 hosts and 20 s of exchanges. By its CPU profile, on a starved machine, the graph takes 0.6 s and the seal's proof 0.3 s, both in every `Judge`; a pull adds 0.3 s for the estimate and 2.3 s for the watermarks, on one core.
  The exchanges have since been [made fewer and cheaper](large-fleets.md).
- `shim/tag/relay.go` and the estimates in `shim/live/lost.go` still order what agents from before 0.6 record. Delete them with the UDP tags.
- The simulation excuses an absent event near a cut if anything soon after it is stamped beyond the cut, and checks that such events are in the next window for only one cut of each seed. Only its seeds from 9,000,000 have exchanges.
- `TestKnownFaultFirewall` failed in both of its runs here: `why` said `unknown` of one pair that recorded messages joined. Pairing linked no datagram within 5 s of the start of its writer's log, and that test's epochs are 3 s. It now does so if the measured clocks put the only read after the write, and the test then passed, in one run with seed 1.
- Tagged messages bound the offsets too, and more tightly than calls to a recorder do. They are not used.
