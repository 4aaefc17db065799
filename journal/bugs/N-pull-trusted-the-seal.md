# Pull and check took a window's closure from the seal

State: fixed

**How it showed.** In D11, D16 and S3, `pull` and `check` passed windows that a wrong seal had cut.

**Cause.** Both went by stamps, and neither looked at a read whose payload was kept.

**Fix.** Before it renames its folder, `pull` checks by event numbers that each log ends in an exit or a promise, and that no read names a write beyond the end. `check` makes the second check too. The seal refuses a kept read of a write that the sender's log puts later. A window cannot show that one of its sends was delivered before its start, so that end is left to the seal (see S3).

**Test.** `TestAReadOfAWriteBeyondTheCutIsRefused` and `TestALogWithNeitherExitNorPromiseIsRefused` in `internal/window`, `TestAKeptReadOfALaterWriteIsRefused` in `internal/seal`

**Cost.** One pass over the window's tables, and one search for each sender that a run read only kept payloads from (reasoned).
