# N: `export --from` omits the later parts of a body that began earlier

State: fixed

**How it showed.** By reading, and then in the test below: `find --from` listed text that `export --from` left out, with `--about` or without.
**Cause.** A short body is kept whole at its head, and the export went by the head's time.
**Fix.** Where the head is before the range, each later part within it is a line of the kind `more`, at the event that `find` lists. `--mask` withholds these, as it does any part.
**Test.** `TestATranscriptThatBeginsAfterAHeadHasWhatFindLists` in `internal/query/inspect`
**Cost.** None.
**Checked.** By reading, a later part is withheld under a mask. In a fleet, `--from` between a masked name and the rest of its value let nothing out, within one segment or across two checkpoints.
