# SK8: refused pins use up the day's allowance

State: fixed

**Found by** a test of the team's server.
**How it showed.** At `pin_limit`, the server's retries used a certificate's 500 pins a day. Nothing could then be pinned.
**Cause.** A recorder counted each refused pin, and stored and counted the removal that followed it.
**Fix.** It judges the limit first, and neither counts nor stores either. So the retries need no backoff.
**Test.** `TestRefusedPinsDoNotUseUpTheDaysAllowance`.
**Cost.** None.
