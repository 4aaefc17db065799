# TJ2: restored recorders await a listed host before it existed

State: fixed

**Found by** a test of [the list of hosts](KB10-the-config-lists-no-hosts.md), which caused it.

**How it showed.** A host was listed after a backup, and the recorders were restored. Sealed time between the two, which an archive or a copy had whole, was partial for good.

**Cause.** The host was declared from the last cut of the backup.

**Fix.** The roster marks the time that one cut closed after an outage as presumed. The absence of that host yields there to a stored seal, which was made under the true roster. It first yielded to summaries that only an archive or a copy had too, which [sealed falsely](TM2-listed-host-is-sealed-away-from-a-copy.md). To drop the declaration as manifests are merged would not do: other clusters remember it too.

**Test.** `TestARestoreDoesNotAwaitAListedHostInTimeThatWasSealed` in `internal/store/catalog`.

**Cost.** One more field in the roster. Where no seal of that time is left, as in a fleet of one cluster, a pull needs `--accept-absent` for that host.
