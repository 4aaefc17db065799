# N: nodes of 0.4 could read no summary of a new agent

State: fixed

**How it showed.** A tester of the operator's tools found it in an upgrade under load. Once one agent was new, clients of 0.4 failed with "malformed summary", its recorders refused the agent as if its certificate were wrong, and neither an agent nor a recorder could go back. No release had this.
**Cause.** Three new fields were added at the end of a summary, and 0.4 refuses bytes that it does not know. One of them is in every summary.
**Fix.** They are in a frame that zstd skips, so 0.4 reads the rest as before.
**Test.** `TestTheNewFieldsOfASummaryAreWhereEarlierVersionsSkipThem` in `internal/format`.
**Cost.** Eight bytes a summary, and those fields are not compressed. A client of 0.4 lacks the fixes that use them.
**Checked.** The script that first showed it on real processes now passes. In a review, agents were upgraded first, ten nodes were then stopped or killed and started in the other version, and all went back to 0.4, under load and with an archive. In two runs, all time was sealed, no call failed, and all 15 windows were exact, pulled by either version from the recorders or the archive. The scrub did warn of missing summaries. In the one run that was traced, they were those that an agent had sent again after a restart.
