# Trying to break the fixes of 0.9

**The problem.** Over a hundred bugs were fixed at once, each with a test and a case that passed. That shows that a case is fixed, and not that its class is, or that nothing else broke.

**The method.** Models that had written none of the code tested the real programs twice. The first three had only the promises and the known bugs. The next three read the fixes, and compared with 0.8 where they could.

| Tests of | Finds | New since 0.8 | A fix missed a variant | Still open |
|---|---|---|---|---|
| The core, clients and operators' tools (TA, TB, TC) | 31 | | | |
| Fixes of storage, seals and inventories (TD) | 7 | 6 | 1 | |
| Fixes of the shim and verdicts (TE) | 9 | 5 | 4 | Part of TE8 |
| Later fixes, and fixes of fixes (TF) | 3 | 1 | 2 | |

**What it showed.**

- Twelve of the 19 later finds were regressions, and the unit tests of each had passed. Four came from one rule about systemd, whose stand-in was tidier than the real program.
- A rule that adds doubt fails in both directions. [TB5](bugs/TB5-a-rerun-passes-through-a-cut-link.md) was fixed too narrowly, its variant [TE2](bugs/TE2-cut-that-outlasts-the-window.md) too widely, and the first try at [TF1](bugs/TF1-unread-receipt-looks-like-a-cut.md) brought TE2 back. Only running all three cases after each change showed that.
- A cost that a bug's page names is worth a case. TE2's page named TF1 before it was found.
- An overloaded machine found [a true bug](bugs/N-slow-recorders-admit-a-changing-config.md) as well as a false alarm, so neither kind of failure can be dismissed unread.

**Not tried.** Nobody tried to break the fixes of TD4 to TD7, TE9, TF1, TF3 or SF6, or the two that came of [the fourth run](test-queue.md#while-09-was-made) of the whole suite. Kubernetes, power loss, the team's server and the deletion of data were only read, or barely tested. Nothing ran at full size.

**Leads, by reading.**

- One expired story may mark a whole investigation as too late, so that later ones go unpinned.
- The demonstration's fix was `cured` in two runs of three. In the other the restarted old build did not race, and the cause is not known.

## The second pass

Three more tests took parts that the first had not: power loss and fleets of 50 hosts, the ways of asking, and Kubernetes. Four then read the fixes.

| Tests of | Finds | Caused by a fix | Still open |
|---|---|---|---|
| The core, clients and Kubernetes (TG, TH, TI) | 18 | | Parts of TG4, TI1 and TI5 |
| Fixes of storage (TJ) | 6 | 4 | Part of TJ2 |
| Fixes of verdicts and stories (TK) | 9 | 5 | |
| Fixes of the shim and large windows (TL) | 4 | 1 | TL4 |
| Fixes of those fixes of storage (TM) | 4 | 2 | TM3, TM4, TM5 |

- Again half of the later finds, 12 of 23, were made by fixes. One was a false seal ([TM2](bugs/TM2-listed-host-is-sealed-away-from-a-copy.md)), made by the fix of a refusal that a fix had made.
- [Copying pins](copying-pins.md) is the only fix that is a new mechanism, and eight of the ten finds in storage touch it. Each of its two readings found more, so a third probably would.
- Giving a timer's call its recorded answer gave two false cures within the hour. Both were ways in which a process that is left out still depends on the story.
- Power loss, with unsynced writes dropped, found nothing: 16,493 requests and 46 faults on 52 hosts, and 34 windows equal to the live lines.

**Not tried.** Nobody tried to break the fixes of TK1 to TK9, TL1 to TL3, TM2, TI2, TI4 or KB51. The team's server, its masks and MCP were only read, as were `helm rollback` and the replay Job.

**Leads.**

- `helm rollback` may pass the guard on `keep_for` and `revoked`.
- A server whose wall clock jumps past `close_after` would close and unpin every investigation.
- A window's `cache/story`, `receivers` and `heard` have no checksum.
- Setting `local_pins` later leaves the copies that exist. A holder that is still on 0.8 may expire one. `pin list` fails while a cluster is down.
- A left-out process that reads the story's writes from a store may keep its recorded answer.
- A socket that is handed to a successor probably loses the delayed datagrams that the driver holds.
- Twice under heavy load: a service stayed unrecorded after its host's reboot in a storm, and one frozen disk stalled sealing for 38 s.
