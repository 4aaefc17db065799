# N: with a damaged cache, a player shows another message's payload

State: fixed

**How it showed.** `TestAPlayerMakesDamagedInputsAgain` failed once, with the bytes of another message. It depends on which bit is flipped.
**Cause.** `inputs.Load` returned what it had decoded before the damage, and the player added the payloads that it made again to that.
**Fix.** It returns nothing for a damaged file.
**Test.** `TestADamagedFileGivesNoPayloads` in `internal/replay/inputs`
**Cost.** None.
