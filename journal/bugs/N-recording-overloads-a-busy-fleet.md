# N: recording adds latency to a busy fleet, and can overload it

State: open

**Found by** the benchmark of the production profile.
**How it showed.** It added 100 to 300 ms at p99 [in its worst bursts](../production-profile.md).
**Cause.** Recording takes CPU, in services, agents and recorders, and nothing sheds it when a host has none to spare. A loop that only sends and reads single bytes took 1.0 s recorded, and 0.2 s in stock Go. That this is the whole cause has not been shown.
**Tried.** Only [leaving one core sooner](O32-starved-service-stays-on-one-core.md). Shedding by the host's CPU pressure was not attempted, and the benchmark was not run again. It would make holes whenever a neighbour is busy, and the fault tests demand none on a loaded machine.
**Since 0.8** agents and recorders [yield to services](../yielding.md). The shim's own CPU is what is left. The profile's [median now gains 1 to 3 ms](../under-load.md#what-it-gives), or up to 6 on three cores.
**Test.** `TestKnownIssueRecordingTakesMoreCPUThanABusyHostHasSpare` in `test/conformance` shows the CPU, and not the latency.
**Cost.** None.
