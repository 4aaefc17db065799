# N: time after a tag from the future is sealed in some listings, and broken in others

State: open

**How it showed.** Seed 2300021, one of 1,500 of a changing fleet. One cluster's clocks were 5 s ahead, and a process on another host was in a hole for a tag from it. Seven seconds after that hole, 157 ms were listed as broken once, then as sealed, and were then refused by `pull`: `they may be stamped before their causes`.
**Cause.** Not known. The verdict seems to depend on which summaries are read. It has not been shown which verdict is right.
**Tried.** Nothing yet. To try: compare the evidence of the two verdicts.
**Test.** `TestKnownIssueAFarTagTakesBackASeal` in `test/simulation`
**Cost.** None.
