# N: a cause that passes through an outside peer can be stored after its effect

State: fixed

**In 0.6.** Agents and recorders log exchanges, and the offsets that satisfy them put all hosts on one timeline. A client that asked two machines in turn had 104, 37 and 5 of 3,000 steps stored before their cause, and now had none in five runs of six, and 51 in the other. Clones are told apart by measurement, and two hosts count as one kernel only if they reach a node over loopback. A cause that is faster than every exchange cannot be ordered by any design; it is marked, and `why` says `unknown`. See [clock-bounds.md](../clock-bounds.md). Test: `TestStepsThroughAClientAreStoredInOrderAcrossMachines` in `test/fleet`, and `TestCausesThatNoTagCarriedBetweenMachines` in `internal/query/inspect`.

The rest of this page is as of 0.5.

**How it showed.** A client asked three clusters in turn, and waited for each answer. In three runs with no fault, 415 to 982 of 3,000 steps were stored just before one that caused them. This is what remains of [P2](P2-order-through-a-client.md), whose fix marks such events `order_uncertain` and leaves their order as it was.
**Cause.** No tag passes through an outside peer, so the order is that of the hosts' readings of the fleet's time, which differ by more than a short round trip.
**Fix.** Processes with the same boot id and time-namespace offsets read one monotonic clock, and each checkpoint now says which. When a window is written, whatever came to one of them from outside is stamped after every way out that this clock puts earlier. It is marked `order_uncertain` only for a way out on another clock, or for a call that was in progress just then. Agents' clocks, and the stand-in's faults of them, are unchanged. Clones of a running machine have one boot id. They are told apart by the kernel's exact difference between its wall clock and its monotonic one, which changes whenever the wall clock is set, by monotonic clocks that are over 10 s apart, or by the kernel's count of context switches. Each agent puts that count in its summaries, and hosts whose counts do not form one rising series are the window's `clones`. [A faulty clock](N-faulty-clock-is-not-marked.md) widens the marks.
**Tried.** Between machines, two runs in which the client asks A first or B first can leave the same logs if the clocks' errors differ, so no order that is computed from the logs is right for both. Holding each answer until the clocks' uncertainty has passed would order them, but that is far over the 2 ms that recording may add.
**Test.** `TestProcessesThatShareAClockAreOrderedThroughTheOutside` in `internal/query/inspect`; `TestClonesWhoseWallClocksWereSetDoNotShareAClock` and `TestClonesWhoseKernelsCountApartDoNotShareAClock` there; `TestHostsThatShareAKernelAreNotClones` in `internal/host/agent`; `TestStepsThroughAClientAreStoredInOrderOnOneMachine` in `test/promises`; for what remains, a test that was expected to fail in `internal/query/inspect`
**Cost.** That of S2. In 20 s of Larkspur (12 processes, 250,000 events), `pull` took 0.9 s of CPU where it took 0.7 s, and the window grew by 300 bytes; 0.5% of the listed events are marked, where 68% were. With 72 processes and 1.7 million events it took 2.2 s of CPU where it took 1.2 s, and 20 MB more memory; 1.5% are marked (measured, on a busy machine). The count adds about 25 bytes and a read of `/proc/stat` to each summary, which [0.4 skips](N-new-summaries-stop-earlier-nodes.md).
**Checked.** The test on one machine passed 20 times of 20 beside load. Clones that are under 10 s apart, and whose wall clocks have not been set since they parted, can still be out of order and not marked if their counts stay within a few seconds' worth of each other, or the window is so short that it has one sample of each: a test that was expected to fail. Their summaries are then those of two hosts on one kernel, and to mark those too would mark most events of every stand-in. Left to try: remember, from one window to the next, that two hosts are clones. No real pair of clones was run. `find`, `history` and `export` were seen to show the mark; [the page's list did not](N-page-list-lacks-the-mark.md). A review ran four hosts of one machine for 70 s, with wall clocks up to 2 s apart, a link of 150 ms, a `clock` fault, and 37 kills and pauses of agents and recorders. No host was taken for a clone, and all 18,543 steps of an outside client were stored in order.
