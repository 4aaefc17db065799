# Y14: one host can keep faults from being cleared

State: fixed

**How it showed.** Two notices of 70 MB made the board too large for any reader, and `fault clear` failed.
**Cause.** A notice could be of any size.
**Fix.** A notice may be of 256 kB, and a host has two. An agent's report may be of 64 kB.
**Test.** `TestCallsAreLimitedInSize` in `recorder`
**Cost.** A host whose listeners do not fit in 256 kB cannot announce them, and says so in `status` (reasoned).
**Checked.** Notices are measured with their unknown fields. [Labels were not](N-padded-labels.md), which is fixed.
