# N: a service that starts on a departed machine takes back the time before it

State: fixed

**How it showed.** Found by a review of the fix for [D4](D4-two-hosts-with-one-name.md). A host had left, and a short job ran there now and then. Each run made all the time since the last one partial, though it had been sealed. So did a job on a machine that had been replaced under its name, for all the time since that. In 0.4.0 only the time from each start was partial.
**Cause.** A standing notice did not say when its service began, and so voided every removal or replacement before it.
**Fix.** It [now says that](N-a-lost-start-notice.md). A removal stands if a start notice had put the host back by then. A notice from a replaced machine counts for the incarnation that [its start notice added](N-service-on-a-replaced-machine.md). A process that sends a start notice sends no standing notice as it starts.
**Test.** `TestAServiceTakesBackNoTimeFromBeforeItsStartNotice` in `internal/store/roster`
**Cost.** Reasoned. The earlier time is still taken back where no start notice counted: on a host that was removed with no farewell, or if both machines call from one address. It is judged afresh once that machine's agent is back.
**Checked.** Both cases were run in a fleet, the second in network namespaces. The earlier span stayed sealed, and the job's own was refused.
