# N: an agent that lies can make earlier time partial

State: fixed

**Fix in 0.6.** A join changes no earlier time: the claim to have run early, and that of other hosts to have been forgotten, are no longer taken ([membership.md](../membership.md)).
A host that lies in its summaries cannot be told from an honest one. One that poses as its own clone makes its own processes missing, and the others can still be pulled.
**Test.** `TestALateJoinerUnsealsNothing` in `internal/store/catalog`; `TestAHostThatPosesAsItsCloneCostsOnlyItsOwnProcesses` in `internal/seal`.

## Up to 0.5

**How it showed.** An agent with a valid certificate joined, and said that its services had run since before the recording began. All time before its join became partial, and `pull` refused it.
**Cause.** That is how an honest host that was cut off corrects a seal that lacks it ([S4](S4-host-that-never-joined.md)).
**Tried.** No rule can refuse the lie and accept the truth. A host that ran services while it was cut off, and one that only says so, send the same request, and nothing else in the fleet has seen either. Each bound that was considered makes a false seal of an honest case: a limit in time (a long cut), the date of the host's certificate (services that started before it was made), and the host's earlier memberships (a second machine of that name). To ask for corroboration does not help either. The summaries of other hosts show only traffic, and an honest host whose services talked to nobody, or only to outside peers, has none; the liar can also make some. Its own logs are no proof, since it writes them. So nothing is left to try. A false seal is worse than this refusal. What can be done is done: no data is lost, the refusal names the host, `pull --accept-absent HOST` gives the same events as before, and a stolen certificate can now be [revoked](K24-false-chunks-and-summaries.md) before it is used.
Such an agent has two more ways. It can name up to 64 absent hosts as forgotten, which makes time since it last joined partial. And it can ship summaries that look like a clone's, which breaks time since its machine booted; `--accept-absent` does not give that back. Honest hosts send the same in both cases.
**Test.** `TestAFalseClaimToHaveRunEarlyTakesNothingOutOfAWindow` in `internal/store/catalog`; `TestKnownIssueAnAgentThatLiesMakesSealedTimePartial` there is expected to fail
**Cost.** None.
**Checked.** From the command line, a pinned window was refused after the lie, and after `hosts remove` too. With `--accept-absent` it replayed with the same digests. No rule was found that tells the lie from the truth. An agent can also [name up to 64 other hosts](N-one-certificate-fills-the-roster.md) in this way; the recorders' log says who did.
