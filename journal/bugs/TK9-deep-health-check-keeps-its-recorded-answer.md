# TK9: a deep check of health keeps its recorded answer

State: fixed

**Found by** a test of the fix for [SH3](SH3-story-rerun-widens-to-the-whole-fleet.md), which caused it.

**How it showed.** A shipper polls a depot, which asks the pricer for its health in order to answer. A delay makes the pricer unwell. The depot did not run, so the poll got its recorded answer, and the story's verdict was `cured`. Live the symptom persisted.

**Cause.** A recorded answer was doubted only if its server had been sent something else, and not if that had itself asked a process that runs.

**Fix.** The server runs too if the recording has it call a running process while it is awaited, or poll one of the story's. [The rules](../timers-in-a-story.md#the-rules-and-what-each-guards-against).

**Test.** `TestARecordedAnswerIsOutdatedIfItsServerHadAskedTheStorysProcess`.

**Cost.** Processes that check each other's health are now run together.
