# N-archive-hides-its-gaps: `status` showed an archive with a gap as up to date

State: fixed

**How it showed.** After recorders had deleted 42 s that were never copied, `status` showed the archive 3.8 s behind.
**Cause.** The copier passed over summaries and chunks that the recorders no longer had, and its mark said only how far it had come.
**Fix.** Marks list their gaps: the time that had expired on the recorders beyond the last mark, and the time of each summary that names a lost chunk. `status` shows them. A gap that an earlier release made is not listed; `pull` refuses that time, since its summaries or chunks are missing.
**Test.** `TestMarksListWhatWasGoneBeforeItWasCopied` in `internal/store/archive`
