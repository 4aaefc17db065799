# A7: sealed time before a lost host could not be pulled

State: fixed

**Found by** a stress test.
**How it showed.** One host was retired, and 25 s later another was lost and removed. `windows` called the time until a second before that sealed. `pull` of that span exited 3, and offered the same span as the nearest sealed one.
**Cause.** The seal and the pull each sought a watermark. Only the pull had read the retired host's summaries, and that host's last events made every cut need 5 s more of the lost host's logs.
**Fix.** The pull takes its cut from the seal, and a clock whose last event is long past bounds nothing; see [closing-cuts.md](../closing-cuts.md).
**Test.** `TestWhatIsCalledSealedIsPulledAndClosed` in `internal/store/catalog`
