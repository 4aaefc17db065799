# N: a rerun lists the live run's files in a folder

State: fixed

**How it showed.** Raft replicas that keep snapshots in folders disagreed in 31 of 40 reruns across restarts, some after a delay of 1 µs ([the measure](../rerun-measures.md)). A restarted one loaded a snapshot that only the live run had made. The listing was named as assumed, but the state was impossible.
**Cause.** A folder from before the window was listed as in the recording. A log holds only a digest of each path, so the live run's changes could not be undone.
**Fix.** A rerun first replays the lives that changed names, to learn those paths. A listing or a lookup then leaves out what only the live run made, keeps what only it removed, and has the rerun's own changes. The next life inherits that. If it opens a file that only the live run replaced or removed, the rerun ends there and says so. Another process's changes to the folder are not undone, and are now listed as assumed; they were silent.
**Test.** `TestAFolderHoldsTheNamesOfTheRerun` and `TestAFolderThatAnotherProcessFilledOnlyLiveIsListed` in `internal/rerun/simkernel`, and `TestMeasureRaftAcrossRestarts` in `test/fleet`
**Cost.** One more replay of those lives, if they restart or a folder is listed on their host. More reruns end early at a restart. Reasoned.
**Checked.** 168 ways to change a folder and look at it, against the stock build. That found [names that were still shown silently](N-rerun-shows-live-names-silently.md) and [names that were listed without need](N-rerun-assumes-unrelated-names.md). An early end is in the label, in `unanswered` and in `ended` of `--json`. With Raft it comes at a snapshot that only the live run had removed; the last life had read its `meta.json`, and [the next life now gets those bytes](N-rerun-ends-at-a-file-it-had-read.md).
