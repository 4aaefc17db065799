# N: disorder from a far tag is missed if its host restarts or leaves

State: fixed

**How it showed.** By reading, and then in the test below. A process died in a hole for a far tag, which lasts up to 30 s beyond the death, and its host then restarted. A segment of another host began in that hole. Its time was broken on all the evidence, and sealed from a horizon after the first host's last summary. So was the time of a write that was too far ahead to follow, for up to 10 minutes. Such a window may have an effect before its cause.
**Cause.** A verdict learnt of such disorder only from later summaries of the same host, which repeat it until it has passed. A host that restarts, leaves or falls silent makes none.
**Fix.** The manifest notes, for each incarnation that has reported disorder beyond its promise, when it last did and how far that reaches. A verdict on that time reads back to the report. It is not noted for time that 0.4 recorded.
**Test.** `TestDisorderMayEndAfterItsHostsLastReport` in `internal/seal`, and `TestAManifestNotesDisorderThatOutlastsItsSummary` in `internal/store/publisher`
**Cost.** Format: a new field in the manifest, which 0.4 ignores, of about 80 bytes for each incarnation that has had a far tag. A verdict on such time reads up to 20 minutes of earlier summaries (reasoned).
**Checked.** `TestDisorderMayEndAfterItsHostsLastReport` fails without the fix.
