# Y1: a stranger can forge a tag

State: partly fixed

**How it showed.** A server that spoke first sent the fleet's secret to whoever connected to its companion port. A forged tag made a sealed window diverge.
**Cause.** The secret itself was the proof of a tag.
**Fix.** Tags now travel on a UDP socket of their own ([agreeing-on-tags](../agreeing-on-tags.md)). Each message has a MAC that covers the connection's addresses and number, and the secret is never sent, nor stored in a listener's entry. A tag from over 5 s before the process started is refused. One replay is still possible, for someone who captures later ones and has the client's own address and port: see the end of that journal entry. Binding tags to the server's life would end it, but would cost the first tags after every restart, since other machines learn of one late. A secret that 0.1 has already leaked needs a new `fleet.key`.
**Test.** `TestAStrangerCannotReplayTagsOntoItsConnection`, `TestOldTagsCannotBeReplayedToARestartedServer`, `TestKnownIssueTagsCanBeReplayedAcrossAQuickRestart` and `TestSocketsAnswerAsInStockGo/listeners` in `test/conformance`; `TestAMessageIsValidOnlyAsItWasMade` in `internal/shim/tag`
**Cost.** See [K7](K7-exit-drops-written-bytes.md), which has the costs of sending tags out of band.
**Checked.** Tags of any age could be replayed to a restarted server, which is now limited as above, and [short tags could be guessed](N-short-tags-can-be-guessed.md). The replaced tests of `shim/tag` and the forger of `forgery_test.go` are as strict as before.
