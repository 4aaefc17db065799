# K23: retention does not wait for the archive, and damage there is not repaired

State: partly fixed

**How it showed.** By reading: what expired while the bucket was away was never copied; a damaged object stays damaged; a full recorder that is far behind can neither catch up nor delete.
**Cause.** The sweeper did not look at the archive. Nothing reads an object back once it is written. Deleting needs a disk that has caught up.
**Fix.** A window expires by age only once the archive's mark is past it. `keep_size` still applies regardless, since a full recorder would lose the present. Not tried yet: a scrub of the bucket, and deleting below the peers' horizon on a recorder that is behind. That recorder loses nothing, and can be started on an empty folder.
**Test.** `TestWhatIsNotInTheArchiveDoesNotExpire` in `recorder`; `TestKnownIssueADamagedObjectIsRepaired` in `archive` is expected to fail
**Cost.** While the bucket is away, disks grow past `keep_for`. Each sweep reads the latest marks (reasoned).
