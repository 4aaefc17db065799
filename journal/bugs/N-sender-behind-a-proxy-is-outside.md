# A recorded sender behind SNAT or a proxy was called `outside`

State: fixed

**Seen.** No HTTP or gRPC delivery through SNAT, nginx or HAProxy named its send. `why` said `unknown`, and a fault with `from` was accepted and never fired.

**Cause.** Only UDP tags named a sender, and they need the receiver's own address.

**Fix.** [A tag in a header](../links.md).

**Test.** `TestLinksAndFaultsCrossRealProxies`, `TestLinksAndFaultsCrossTranslatedAddresses` and `TestATagIsSmallAndCannotBeForged` in `test/fleet`.
