# N: `hosts remove` drops a host whose agent is running

State: fixed

**How it showed.** Found by the outside check of the promises. The command must be refused while the host's agent reaches a recorder. It was accepted if the agent's reports had reached only some of the recorders, as just after one had restarted.

**Cause.** Each recorder judged by the reports in its own memory, and the command asks one after another until one accepts.

**Fix.** A recorder also asks its peers for their reports. One that has listened for under 5 s, and learns of no report, answers that it cannot tell yet, and the command tries again.

**Test.** `TestAHostThatReportsToOneRecorderIsNotRemoved` and `TestARecorderRemovesNoHostBeforeItsAgentCouldReport` in `internal/store/recorder`

**Cost.** A removal takes one more round of calls, and waits up to 5 s after all of a cluster's recorders have restarted (reasoned).

**Checked.** A live host's removal was asked for while one recorder of three was killed, stopped, paused or emptied. Before the fix it was accepted in 1 trial of 17, and in 2 more the command ran for a minute and failed. After it, all 66 were refused.
With each recorder of three paused in turn, a dead host was removed in about 6 s, and a running one was refused. Each test fails without its half of the fix.
