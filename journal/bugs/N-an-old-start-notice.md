# N: an old start notice voids stored seals

State: fixed

**How it showed.** By reading. An agent stopped, and was back before its host had left. A copy of its start notice, sent at any later time, fenced the running host as of that farewell, and voided the seals that were stored since. A notice is not encrypted, and services can read it.
**Cause.** A notice was out of date only if the host had joined again, and one that never left does not.
**Fix.** A recorder ignores a notice if its last manifest has a promise from after the farewell.
**Test.** `TestAStartNoticeIsVoidOnceItsAgentHasBeenBack` in `internal/store/recorder`
**Cost.** None. While the agent is away, whoever has a copy of its notice can still do what a starting service does: make the host absent from then on. Revoking the host's certificate ends that.
