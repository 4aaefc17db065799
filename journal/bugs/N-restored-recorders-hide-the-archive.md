# N: recorders that are all restored from a backup hide the archive

State: fixed

**How it showed.** A tester of the operator's tools found it. All three recorders were restored from a backup. A later window that was sealed and archived was then refused as open for good, and could be pulled only while they were off.
**Cause.** Readers took summaries from the archive only if the recorders had forgotten a membership. A backup has the same members.
**Fix.** They also do so if the archive has more of a host than the recorders do, or if time is not sealed and the archive vouches for a gap in a host's promises.
**Test.** `TestTheArchiveFillsWhatRestoredRecordersLack` in `internal/store/catalog`, which fails without the fix.
**Cost.** A verdict on time with such a gap also lists the archive (reasoned). Pins are not archived, so those made after the backup must be made again.
**Checked.** The script that first showed it on real processes now passes. A review read it, ran that script again, and found nothing.
