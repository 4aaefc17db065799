# N-deleted-before-it-is-archived: recorders deleted time that the archive lacked

State: fixed

**How it showed.** While the bucket was away, `keep_size` deleted 42 s of sealed time. By reading the code we found a second way: a fenced host that came back and shipped time older than `keep_for` had it deleted at the next sweep.
**Cause.** `keep_size` did not wait for the archive. And a mark's `Through`, which `keep_for` did wait for, does not wait for a fenced host.
**Fix.** `keep_size` deletes nothing. The sweeper also stops at each host's own progress in the archive, by the latest manifests and by the summaries that it has seen arrive. While the archive cannot be read, it deletes nothing.
**Test.** `TestWhatIsNotInTheArchiveDoesNotExpire` in `internal/store/recorder`
