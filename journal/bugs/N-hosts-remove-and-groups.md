# N: `hosts remove` believes a group that has just started, and waits for one that does not matter

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** It failed for every host while any group was down. And in the seconds after a group had started, a host that shipped to it could be removed while its agent ran.

**Cause.** Every group was asked for a recent report of the host. One that did not answer was a reason to refuse, and any answer was believed.

**Fix.** Only the groups that the host may ship to must answer, by a recorder that has run for long enough to have had a report. A report in any other group still counts.

**Test.** `TestOnlyAHostsOwnGroupMustVouchForItsSilence` in `internal/store/recorder`.

**Cost.** A recorder's health has one more field.
