# Q3: a range outside the window finds nothing, and exits 0

State: fixed

**How it showed.** After a slip of time zone, `find`, `events` and `export` reported no match. `why --uncertainty -1s` was accepted, and a malformed event id exited 1.

**Cause.** Nothing compared the range with the window, or checked those arguments.

**Fix.** A range that is reversed or wholly outside exits 2 and gives the window's times. One that is partly outside says so. The other two exit 2.

**Test.** `TestAQuestionThatTheWindowCannotAnswerIsBadUsage` in `internal/cli`

**Cost.** None.
**Checked.** Ranges before, after, around and reversed, at 1970 and before it, for `find`, `events` and `export`, and two malformed ids. All were answered as described. The zero time of year 1 is taken for no limit.
