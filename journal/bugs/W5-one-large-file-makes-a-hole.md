# W5: one large file makes a hole

State: fixed

**How it showed.** With the default settings and a running agent, reading, serving or receiving 100 MB overflowed the ring of 64 MiB.
**Cause.** Those bytes come from outside, so the log keeps them. A process copies them into its ring faster than an agent can compress, encrypt and sync them.
**Fix.** A ring may grow to 512 MiB while its agent renews a lease, which it does while the host has memory to spare. A ring is sparse, so this costs nothing between bursts but up to 1 MB of page tables.
**Rejected.** Making the service wait breaks the promise of 2 ms. A faster agent would only change the odds of the race. A larger `ring_size` would also apply while the agent is away, when every ring of the host fills at once.
**Limits.** A larger burst, or one in a service with a small memory limit, is still a hole in that process, and is reported as one.
**Test.** `TestALargeFileIsExact` in `test/conformance`.
