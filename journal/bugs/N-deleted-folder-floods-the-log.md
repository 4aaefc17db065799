# N: a recorder whose folder is deleted floods its log

State: fixed

**How it showed.** A running recorder's data folder was deleted, and it logged "the index will try again" with no pause.
**Cause.** Pebble retries a failed flush for ever. Only a failing or read-only device took the disk out of service.
**Fix.** A missing folder does so too, at the index's next flush.
**Test.** `TestADiskWhoseFolderIsDeletedStops` in `internal/store/disk`.
**Checked.** Without the fix, its flush never returns.
