# N: a rerun trusts a read of a view, or of a table that a trigger writes

State: fixed

**How it showed.** In unit tests. A read of `free_seats` passes an insert into `bookings`. The names differ, so the recorded answer was trusted. So it was with triggers, foreign keys, a unique value that another write had freed, and a callback that came after a late request had arrived, or whose request was never made.
**Cause.** The statements are all that a rerun has of a database, and different names were taken to prove independence.
**Fix.** Statements on different tables that change sides are now a guess, unless the recording shows them apart: see `stores/schema.go`. A later request from the outside, or a file, is a guess if it shares a rare word with a request that has moved or is gone.
**Tried.** Demanding proof, which is the same read with the same answer on both sides of the very write, on paper. No lookup by a fresh key has that, so almost no fleet with a database would get a verdict.
Later, every pair became a guess but for a short list. A read of another table now needs one answer on both sides of the very write, for itself or for a like read of a table that never changes. That ends the first test's case, in which a view had once been seen unchanged.
**What is left.** That list can still mislead: a view that is constant throughout the recording; a trigger that writes the row of another key, or that checks one insert against another; a unique column that two updates each add to; a callback that names nothing. Without the list, a race in memory gets no verdict in a fleet that logs to a database. Only the schema can tell the two apart, so a verdict states the premise, and a scratch copy ends it for a database.
**Why no rule can close it.** `TestStoresAreTrustedOnlyWhereNoWriteHasChangedSides` has a race in memory whose handlers read a price and log a visit, and rightly demands `caused`. Add a trigger that refuses two visits within a second: the recording of a near miss is the same, and the live outcome is not. So any rule is either false for one schema, or gives no verdict for the other. The same holds for a callback that names nothing, and for a timer that an HTTP server started before the window.
**Test.** `TestKnownIssueACallbackThatNamesNothingIsAGuess`; `TestKnownIssueALateRequestMayMissATimerFromBeforeTheWindow`; `TestWhatTheSchemaMayLinkIsAGuess` and `TestKnownIssueAViewThatTheRecordingShowsUnchangedIsAGuess` in `internal/rerun/stores`; `TestWhatMayHaveComeOfAMovedRequestIsAGuess` in `internal/rerun/simkernel`

**Later, by [making a guess of every premise](../premises.md).** The list of exceptions is deleted. With no copy, any two statements of SQL that change sides are a guess, and so is any request to a server that moves by over 2 ms, with every later input from the outside if its protocol is not known. The race in memory whose handlers log a visit now gets its verdicts from a base backup. The three expected failures are `TestAViewThatTheRecordingShowsUnchangedIsAGuess`, `TestWhatMayHaveComeOfAMovedRequestIsAGuess` and `TestALateRequestMayMissATimerFromBeforeTheWindow`.
