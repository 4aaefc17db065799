# SG3: XGROUP was taken for a read

State: fixed

**Found by** an audit against the servers' own manuals.

**How it showed.** With no snapshot, XPENDING found a group before the delayed XGROUP CREATE had made it: a false `absent`.

**Cause.** Since Redis 7 a command with subcommands has no flags of its own.

**Fix.** The flags are asked for by subcommand. The server's tips are read too, so whatever it calls nondeterministic or administrative is a guess.

**Test.** `TestACopyOfRedisGivesTheRealAnswerOrAGuess`.

**Cost.** A moved HSCAN, ZSCAN or DUMP with another answer is a guess.
