# TE4: a chunked request's later lines are not of its story

State: fixed

**Found by** a test of the fix for TB12, against the same delay made live.
**How it showed.** A true `cured` became inconclusive. It was never in a release.
**Cause.** A body was divided into records, and only the one that matched was searched for the story's text, which was in the URL.
**Fix.** The head counts for every record.
**Test.** `TestEveryRecordOfARequestIsOfTheStoryThatItsHeadNames`.
**Cost.** None.
