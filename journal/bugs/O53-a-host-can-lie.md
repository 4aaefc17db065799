# O53: a host that is broken into is believed

State: open

**Found by** a review of the limits that the documents admitted.

**How it shows.** Until it is revoked, it can report a process of any name, hide hits from `history`, learn each text that is sought, take 80% of the recorders' free disk, and break time by posing as its own clone.

**Cause.** A host is the only witness of its processes, and its certificate names only the host.

**Why it is open.** Binding a name to its first host would refuse a pod that moves, so names need a policy that the operator keeps. A replay of a sample would catch only some false searches, and a replay of all is the search without a cache. A limit on a host's rate would also hold back an honest backlog. These designs were only reasoned about; none was built.

**Test.** `TestKnownIssueAHostCanReportAnotherHostsProcessName` in `internal/store/recorder`.
