# N: a rerun that ends just before a checkpoint fails a read of a file that the recording has

State: fixed

**How it showed.** Found by CI, beside other load. `TestRerunKeepsServingOutsideClients/h2c` failed once: a read of the served file was listed as unanswered. Reruns that were made to end 1 µs before each checkpoint of ten recordings showed it three times, and never when they ended 20 ms after.
**Cause.** A rerun studied no segment that begins after its end. If a file was being read across that checkpoint, and the rerun was a little ahead of the recording, it asked for bytes that had not been studied.
**Fix.** The study follows such a file into the next segment, until it is closed or written, and for 2 s at most.
**Test.** `TestAFileThatIsReadAcrossTheCheckpointAfterARerunsEndIsKnown` in `internal/rerun/baseline`, which fails without the fix. The test that failed is unchanged.
**Cost.** Up to 2 s more of a log is decoded, for a process that has such a file open (reasoned).
**Checked.** All three reruns now have nothing unanswered. Nobody else has tried to break this fix.
