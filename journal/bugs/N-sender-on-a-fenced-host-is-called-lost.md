# N: while a host is only fenced, other hosts' time is called broken

State: fixed

**How it showed.** In a mild storm (seed 622916794), one agent stayed down for ten minutes. `status` and `windows` said that five processes of other hosts had lost events that "were never stored". All of that time was sealed once the agent was back.
**Cause.** A process that was born after its host's last summary is an unknown sender, which is given up once no host is awaited. A fenced host did not count as awaited.
**Fix.** Such time is open until that host is removed, or comes back without its log. The change only turns broken into open, so it seals nothing.
**Test.** `TestASenderThatMayBeOnAFencedHostIsAwaited` in `internal/seal`, which fails without the fix.
**Cost.** While a host is fenced, `pull` waits for such time before it refuses, even if the sender is really lost (reasoned).
**Checked.** In a review, the script that first showed it on real processes passed: time was open or partial, and then all sealed.
