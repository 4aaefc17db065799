# N: a host that poses as its own clone breaks all earlier time

State: fixed

**How it showed.** By reading. Two summaries with one number and a false start time marked a host as cloned since then, even from before it had joined. All that time was broken, which `--accept-absent` does not help with.
**Cause.** The recorders took the time from the summaries ([D4](D4-two-hosts-with-one-name.md)).
**Fix.** A clone is dated no earlier than its incarnation. What a host that lies can still do is [listed apart](N-false-claim-to-have-run-early.md).
**Test.** `TestACloneOfARunningMachineIsNoticed` in `internal/store/publisher`
**Cost.** None.
