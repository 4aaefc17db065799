# Trying to break the fixes of 0.9

**The problem.** Over a hundred bugs were fixed at once, each with a test and a case that passed. That shows that a case is fixed, and not that its class is, or that nothing else broke.

**The method.** Models that had written none of the code tested the real programs twice. The first three had only the promises and the known bugs. The next three read the fixes, and compared with 0.8 where they could.

| Tests of | Finds | New since 0.8 | A fix missed a variant | Still open |
|---|---|---|---|---|
| The core, clients and operators' tools (TA, TB, TC) | 31 | | | TB4 |
| Fixes of storage, seals and inventories (TD) | 7 | 6 | 1 | |
| Fixes of the shim and verdicts (TE) | 9 | 5 | 4 | TE7, TE8 |
| Later fixes, and fixes of fixes (TF) | 3 | 1 | 2 | TF2 |

**What it showed.**

- Twelve of the 19 later finds were regressions, and the unit tests of each had passed. Four came from one rule about systemd, whose stand-in was tidier than the real program.
- A rule that adds doubt fails in both directions. [TB5](bugs/TB5-a-rerun-passes-through-a-cut-link.md) was fixed too narrowly, its variant [TE2](bugs/TE2-cut-that-outlasts-the-window.md) too widely, and the first try at [TF1](bugs/TF1-unread-receipt-looks-like-a-cut.md) brought TE2 back. Only running all three cases after each change showed that.
- A cost that a bug's page names is worth a case. TE2's page named TF1 before it was found.
- An overloaded machine found [a true bug](bugs/N-slow-recorders-admit-a-changing-config.md) as well as a false alarm, so neither kind of failure can be dismissed unread.

**Not tried.** Nobody tried to break the fixes of TD4 to TD7, TE9, TF1, TF3 or SF6, or the two that came of [the fourth run](test-queue.md#while-09-was-made) of the whole suite. Kubernetes, power loss, the team's server and the deletion of data were only read, or barely tested. Nothing ran at full size.

**Leads, by reading.**

- Rings that are allocated ahead count against a cgroup's allowance, which is not checked for them. So 20 to 30 busy processes under one limit might have their images refused.
- One expired story may mark a whole investigation as too late, so that later ones go unpinned.
- The log's digest is 0 for every RPC message, so a scoped rerun takes any two for the same bytes.
- The demonstration's fix was `cured` in two runs of three. In the other the restarted old build did not race, and the cause is not known.
