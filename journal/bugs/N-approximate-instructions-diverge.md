# N: assembly that uses an approximate instruction diverges on another processor

State: open

**How it showed.** Found by a tester of the core. A program that prints the result of `RSQRTSS` was recorded on an emulated Intel processor. On an AMD one, its replay exited 4 at the first such line. It was not tried on a real Intel one.
**Cause.** The architecture bounds the error of `RCPSS`, `RCPPS`, `RSQRTSS` and `RSQRTPS`, and leaves their last bits to the processor. They are part of SSE, so pinning the features does not hide them.
**Tried.** No fix was written. Left to try: have `reprise build` replace them with a division, which is within the bound; or note them in the binary, and refuse to replay it on another vendor's processor.
A refusal by the binary, at build or at replay, would also stop programs that link such code and never run it, and those replay today. A narrower one needs an event at the first use, with a sample of the processor's results.
**Test.** `TestKnownIssueApproximateInstructionsAreLeftToTheProcessor` in `internal/instrument/rewrite`
**Cost.** None.
