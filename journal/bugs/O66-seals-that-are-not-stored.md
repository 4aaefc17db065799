# O66: time that was reported as sealed shows as open again

State: partly fixed

**Found by** a review of the journal.

**How it showed.** Of 2,500 sealed spans, `windows` called only the latest 1,024 sealed, even with every cluster in reach. Time that is sealed for one process alone is open while its cluster is out of reach.

**Cause.** Each note of seals repeats the last, and so had a bound. Only seals of the whole fleet are stored.

**Fix.** The oldest stretches move to pages of 512, which are written once and expire with their time. Later notes give their dates. Without a bound, every question would have stored the whole list again.

While a group cannot be read, a listing of some processes also goes by each epoch's head and overview, which every group has. They say what stood in whose way, and sealed is final, so it does not matter that their premises cannot be checked.

**What is left.** In time with no stored plan, a seal of some processes is not stored; it never turns broken, and is sealed again once their cluster answers, which a pull needs in any case. To store it, recorders would have to judge any pattern that a client gives, and keep a list for each in every cluster, with no bound on their number. That was not built.

**Test.** `TestEverySealOfAManyTimesBrokenRecordingIsStored` and `TestPlannedTimeStaysSealedForASelectionWhoseClusterIsOutOfReach` in `internal/store/catalog`; open: `TestKnownIssueTheSealOfOneProcessIsNotStored`.

**Cost.** One more round trip for a reader, once there are over 1,024 spans. Release 0.6 ignores the pages, and its recorders drop their dates.
