# M4: a slow bucket gives an empty sealed window

State: fixed

**Found by** an independent test of the archive.

**How it showed.** A fleet of one cluster was rebuilt, and its past was in the archive. With a bucket that took 0.6 s a request, or answered 503, `pull` of that time gave a sealed window of no process. A pull across the rebuild lacked the old services.

**Cause.** Readers gave the archive 1 s, and then judged as if there were none. A roster speaks for all time up to its cut, so the new one said that there had been no hosts.

**Fix.** A reader now works out which time the recorders have not witnessed: that before their first host, and that in which they have neither a cut nor a host. For such time it waits longer for the archive, and keeps the time open if that still cannot be read. Time before the first host of every source that was read is never sealed. Other time does not wait for the bucket, and the archive's summaries are read only where the recorders lack some; after a rebuild they used to be read for every verdict.

**Rejected.** Waiting for the archive in every look would make sealing depend on the bucket. So would keeping every outage of the recorders open, though one cannot be told from a restore.

**Test.** `TestTheTimeBeforeARebuildWaitsForAnUnreadArchive` and `TestTimeThatWasSealedFromAnArchiveIsLostWithIt` in `internal/store/catalog`.

**Cost.** A new fleet cannot be told from a rebuilt one. While its bucket is away, a pull that begins before its first host is refused as open, unless it is `--partial`. A listing or a pull that reaches such time waits up to 24 s for a bucket that hangs.

**Left.** [A restored fleet](N-restored-fleet-has-no-witness.md) whose bucket is down.
