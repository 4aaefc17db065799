# N: a node can take up a config that is half written

State: fixed

**Found by** a lead from an independent test of the operator's tools.

**How it showed.** While a file was being written slowly, a node started again with the part that was there. A missing `keep_for` or `revoked` then took its default.

**Cause.** The node waited until the file had differed from its config for two polls, and not until it had stopped changing.

**Fix.** The wait begins again whenever the file's text changes. A writer that stalls for seconds at a point where the file is valid cannot be told from one that has finished.

**Test.** `TestAConfigIsTakenUpOnlyOnceItHasStoppedChanging` in `internal/cli`.

**Cost.** None.
