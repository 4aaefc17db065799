# QN4, QN7: a copy's own values were believed, or blamed on the backup

State: fixed

**Found by** an independent test of scratch copies, and for the locale a review of the journal.

**How it showed.** A serial was 33 too high in a confirmed verdict. A dump's copy sorted text in the C locale, and told clients the zone GMT, whose file lib/pq then looked for. A right backup was blamed for a random default, for `PTTL` or `SMEMBERS` inside `MULTI`, and for a script's `XADD *`.

**Cause.** The WAL has a sequence up to 33 ahead, and a dump has no configuration. Nothing asked whether an answer showed such a value. Answers inside `EXEC` were compared exactly.

**Fix.** An answer that is not a recorded one is a guess if it may show an estimated id, if it is a random member, or, from a dump, if it sorts or compares text. Doubting the whole table was rejected, since most tables have a serial. The time zone is that of a recorded login, or UTC. Each answer inside `EXEC` is compared as it would be alone, a script's id sets the clock, and a mismatch over a value that the store picks says so.

**Test.** `TestACopyOfPostgresGivesTheRealAnswerOrAGuess`, `TestACopyOfRedisGivesTheRealAnswerOrAGuess` and `TestAnIDFromASequenceThatTheWALHasAheadIsAGuess`.

**Cost.** Those answers are guesses. A base backup has the locale.
