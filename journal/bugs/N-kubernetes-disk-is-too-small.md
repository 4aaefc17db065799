# N-kubernetes-disk-is-too-small: the example kept 20 to 35 hours, and not 72

State: fixed

**How it showed.** The example set `keep_size: 900GiB`, where the runbook asks for 2 to 3.5 TB. No alert said that windows were expiring early.
**Cause.** The two were written apart, and early expiry was silent.
**Fix.** The example has volumes of 5 TiB and no `keep_size`. Nothing expires early, and `RepriseRecorderIsFilling` fires at 75%.
**Test.** `TestTheExampleHasRoomForWhatTheRunbookMeasured` and `TestTheAlertsFireWhenTheyShould` in `test/deploy`
