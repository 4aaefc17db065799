# D6: retention deletes a pinned window's checkpoints

State: fixed

**How it showed.** An agent was away for half an hour. The window was pinned, and was open for ever after retention had run.
**Cause.** A pin kept the summaries that speak of times near it. A backlog's images are reported in later ones, which name no time.
**Fix.** A pin also keeps every summary that reports the image of a segment in a pinned summary, in whatever order they reached the disk.
**Test.** `TestAPinKeepsImagesThatWereReportedLongAfterIt` in `recorder`
**Cost.** A second scan of the summaries when pinned ones arrive out of order (reasoned).
**Checked.** By reading, its case, and 30 runs of its tests on a loaded machine. Nothing was found.
