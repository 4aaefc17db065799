# N: the archive skips a backlog that is dated before its mark

State: fixed

**How it showed.** Found by a review of [the fix for such backlogs](N-backlog-dated-before-the-horizon.md). An agent was killed between its spool and its bookmark, and came back to a backlog. That time was sealed, and `status` said that it was archived. With the recorders lost, `pull` refused 29 s of it as open. With the kill just after the bookmark, it was exact.
**Cause.** The new agent dates its backlog by the promise before the last. The copy had passed that time, and lists only what follows its mark. Only the scrub would have found the backlog, within about `keep_for`.
**Fix.** When a promise begins before the mark, the copy also takes the backlog that is dated at its beginning.
**Test.** `TestABacklogThatIsDatedBeforeTheMarkIsCopied` in `internal/store/archive`, which fails without the fix.
**Cost.** One more listing for each such promise (reasoned). What 0.4 skipped is still left to the scrub.
**Checked.** The script that first showed it on real processes now passes.
A review read the fix and found no fault, but ran nothing.
