# Seed 400811: a pull refused time that had been shown as sealed

State: fixed

**How it showed.** `pull` called the last 59 ms of a sealed span broken: "it needs events that were never stored".

**Cause.** A sender's host lost its spool, and first named that sender over 10 s after the span. `windows` had read that far and `pull` had not. An unknown sender spoils a whole run, and a known one only from its birth.

**Fix.** A hole that comes of an unknown sender makes the reader go on, for a run-up at most.

**Test.** `TestAHoleFromAnUnknownSenderAsksForLaterEvidence` in `internal/seal`; the seed is kept in `TestSeeds`

**Cost.** Such a hole takes more summaries to judge (reasoned).
