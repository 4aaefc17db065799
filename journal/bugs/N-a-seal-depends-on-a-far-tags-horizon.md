# N: time after a tag from the future is sealed in some listings, and broken in others

State: fixed

**How it showed.** Seed 2300021, one of 1,500 of a changing fleet. One cluster's clocks were 5 s ahead, and a process on another host was in a hole for a tag from it. Seven seconds after that hole, 157 ms were listed as broken once, then as sealed, and were then refused by `pull`: `they may be stamped before their causes`.
**Cause.** Broken was right: the time's run-up held events from within the hole. A hole for a far tag ends at the tag's stamp, here 26.6 s, but was reported in a summary from before 24 s. A verdict with a horizon of 24 s did not read that summary. It found nothing wrong with a segment that began at 24.1 s, and the seal was stored.
**Fix.** The verdict notes the latest stamp that any event reported before the horizon may bear. A segment that begins no later than that is open until earlier summaries have been read. A seal that was wrongly stored before this fix stays listed, and `pull` refuses it.
**Test.** `TestDisorderThatWasReportedBeforeTheHorizonMayEndAfterIt` in `internal/seal`; the seed is kept in `TestTheFleetChanges` in `test/simulation`
**Cost.** A reader lists earlier summaries when it needs a segment that begins just after the horizon (reasoned).
**Checked.** The change only turns sealed into open. But it relies on a later report of the same process, and the same false seal was still given [if that host restarted or left](N-disorder-outlasts-its-hosts-last-report.md). 1,087 fresh seeds of a changing fleet passed.
