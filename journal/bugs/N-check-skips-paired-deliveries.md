# `check` neither counted nor checked the RPC messages of a paired connection

State: fixed

**Seen.** Through DNAT, `find` linked each delivery to its send, while `check` listed all of them as unpaired and did not check their order.
A message to or from a recorded process that had no link looked like any other.

**Cause.** `check`, `why`, `find`, the page and the exporters each matched sends with deliveries in a way of their own. That of `check` did not read the window's pairs.

**Fix.** All ask `internal/links`. A message with a recorded peer and no other end is marked `unlinked`.

**Test.** `TestEveryCommandHasTheSameLinksThroughATranslatedAddress`.
