# N: garbage from an overload keeps a service at the messages level

State: fixed

Shedding [was deleted](../yielding.md), and this went with it, as did its test.

**How it shows.** A host sheds recording under overload, and resumes once the load has gone. A service that may not use `userfaultfd` comes back at the messages level, as "too large to fork in time". So no time is sealed as a whole, though no line or message is lost.
That lasted 108 s in one run of the outside checker, and 63 s in the other.

**Cause.** A process needs a new checkpoint to be exact after a hole, and forks only while it has under 40 MB resident. After the overload these had 45 MB, and their twins 18. The rest is probably garbage, which Go is slow to return in a quiet process.

**Workaround.** Allow `userfaultfd`, or set `REPRISE_PAUSE_MS`.

**Not tried.** Collecting and returning free memory before the checkpoint is put off.

**Test.** `TestKnownIssueAForkingServiceIsExactSoonAfterShedding` in `test/promises`. It demands a seal within 63 s, so it may pass on a fast machine.
