# Y1: a stranger can forge a tag

State: fixed

**How it showed.** A server that spoke first sent the fleet's secret to whoever connected to its companion port. A forged tag made a sealed window diverge. In 0.2, captured tags could still be replayed, from the client's address and port, to a server that had restarted within 5 s, or that had since seen 8,000 other connections.
**Cause.** The secret itself was the proof of a tag. Later, only the server's memory of a connection kept its messages from being taken twice.
**Fix.** Tags travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). Each has a MAC that covers the connection's addresses and number, and the secret is never sent. A Hello is taken at once only if it is recent, is later than every connection that the server has forgotten, and either names this life of the server or is too late for an earlier one. Otherwise the server sends a challenge, and until the client has returned it, reads follow the tags' times but name no write. A secret that 0.1 has already leaked needs a new `fleet.key`.
**Test.** `TestTagsCannotBeReplayedAcrossAQuickRestart`, `TestAClientThatAnswersAChallengeHasItsTagsTaken`, `TestAStrangerCannotReplayTagsOntoItsConnection` and `TestOldTagsCannotBeReplayedToARestartedServer` in `test/conformance`; `TestAHelloIsNotTakenAgainOnceItsFlowHasGone` and `TestAnOldDiallingMessageIsIgnored` in `internal/shim/live`; `TestAMessageIsValidOnlyAsItWasMade` in `internal/shim/tag`
**Cost.** Protocol: a service that was built by 0.2 and a later one treat each other as outside. A connection from another machine is challenged in the 5 s after a restart, after a pause of 10 s, or if the server takes over 1,600 connections a second. That takes 42 bytes, and runs beside TCP's handshake; if the answer is over 1 ms behind the first bytes, their read is unlinked (reasoned). See also [K7](K7-exit-drops-written-bytes.md).
**Checked.** Someone who can take over a live TCP connection can change its bytes, and tags do not detect that beyond a write's first 512. A datagram that is replayed together with its tag is taken for a duplicate of the original, which it is. See also [N-short-tags-can-be-guessed](N-short-tags-can-be-guessed.md). A short tag [could be reflected to its sender](N-short-tag-reflected.md), which is fixed.
