# N: lowering `checkpoint_every` turns sealed time broken, and retention deletes a pin's run-up

State: fixed

**How it showed.** A tester of the operator's tools found it. A window 18 minutes into an epoch of 30 was pulled and pinned. With `checkpoint_every` lowered to a minute, `pull` called it broken, and after `keep_for` the start of its epoch was deleted.
**Cause.** The bound on a run-up, and with it what a pin keeps, came from the present config.
**Fix.** A manifest records each bound that the recorders have had, and the last cut at which they had it. Readers and retention use the greatest that can apply.
**Test.** `TestTimeIsJudgedByTheRunUpThatItWasRecordedWith` in `internal/store/catalog`, and `TestAPinKeepsTheRunUpThatItsTimeWasRecordedWith` in `internal/store/recorder`. Both fail without the fix.
**Cost.** Manifests have a new field, which 0.4 ignores. Retention keeps the longer margin until the time of the longer epochs has expired, and around a pin of that time for as long as it stands (reasoned). Recorders of 0.4 record no bound, so upgrade them before lowering the setting, and not at the same restart.
**Checked.** The script that first showed it on real processes now passes, and its data outlasted the later change too. A review found that [an old pin then stopped `keep_size`](N-an-old-pin-stops-keep-size.md).
