# N: a rerun reads again what a pipe gave before the change

State: fixed

**How it showed.** Found by a developer of reruns. A server that passed each request through a socket pair got the bytes of an earlier request. The rerun said that the pipe gave what it gave in the recording, at the same times. Standard input and a child's output were repeated alike.
**Cause.** The model holds all that a pipe or device gave since the checkpoint. It does not see the reads that are made in step, and so kept their bytes.
**Fix.** They are dropped when the process leaves its log.
**Test.** `TestAPipeDoesNotRepeatWhatWasReadBeforeTheChange` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** A real service passed each request through a pipe from before the window, and printed what it had live. A read that was blocked at the change [failed](N-rerun-fails-a-blocked-read.md).
