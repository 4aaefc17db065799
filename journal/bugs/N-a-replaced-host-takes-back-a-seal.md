# N: a late read from a host that has left makes sealed time partial for some windows

State: fixed

**How it showed.** Seed 2300436, one of 1,500 of a changing fleet. Four seconds that had been listed as sealed were refused as partial, with a host absent that had left 13 s before them. That host was also replaced, which played no part.
**Cause.** A process read, after the host had left, a write from before the verdict's horizon. `checkRemoved` found no summary for that write and took it as proof that the host still ran. It did not ask for earlier summaries, so the answer depended on where the window began. The seal was right and the refusal wrong. 0.3.0 has the same code.
**Fix.** That obstacle now asks for earlier summaries if the write is before the horizon. The time stays partial until they show the write.
**Test.** `TestALateReadFromAHostThatLeftAsksForEarlierEvidence` in `internal/seal`, and the seed in `keptChanges` in `test/simulation`
**Cost.** Such a verdict reads summaries back to the write. Reasoned.
**Checked.** Late reads were judged from seven horizons, for six ways in which the writer's log may end. A read over a run-up after its sender's last report [still depended on the horizon](N-read-from-a-hole-before-the-horizon.md), which is now fixed. The change itself only asks for more summaries, and seals nothing.
