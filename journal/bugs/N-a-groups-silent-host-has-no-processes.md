# A lost host's processes were not named if it had shipped to a second group, or was removed

State: fixed

**Found by** `TestPlansAndWorkersAnswerAsTheSummariesDo`, on its first run.

**How it showed.** In a partial window that began over two minutes after a host's loss, `missing` had the host and not its processes. `--process` could not tell whether that host had run the chosen ones.

**Cause.** A silent host's processes are taken from its last summary. That was sought only in groups with the cluster's own name, and only for hosts that had not been removed.

**Fix.** It is sought in every group of the cluster, for every host that the roster has had.

**Test.** That one, in `internal/store/catalog`.
