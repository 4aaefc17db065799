# A4: an agent gives up a chunk that a stopped recorder holds

State: fixed

**How it showed.** With one recorder powered off and another rolled back, the agent declared a chunk lost, and 68 s were broken for good.
**Cause.** It waited only 45 s for the recorder that did not answer.
**Fix.** It waits until every recorder has answered, if only from an empty disk, and `status` says so. The limit of 45 s remains only after damage to the agent's own spool, when the chunk may never have been shipped. The wording of the refusals, which A4 also mentions, is unchanged.
**Test.** `TestAChunkIsNotGivenUpWhileARecorderThatMayHoldItIsDown` in `agent`
**Cost.** Availability (reasoned): after such a double failure that host's time stays open until the third recorder is started or retired.
**Checked.** By reading, and repeated runs of its test on a loaded machine. Nothing was found.
