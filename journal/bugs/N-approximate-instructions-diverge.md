# N: assembly that uses an approximate instruction diverges on another processor

State: open

**How it showed.** Found by a tester of the core. A program that prints the result of `RSQRTSS` was recorded on an emulated Intel processor. On an AMD one, its replay exited 4 at the first such line. It was not tried on a real Intel one.
**Cause.** The architecture bounds the error of `RCPSS`, `RCPPS`, `RSQRTSS` and `RSQRTPS`, and leaves their last bits to the processor. They are part of SSE, so pinning the features does not hide them.
**Tried.** A square root and a division were put in place of `RSQRTPS`, in a loop by itself. That is within the bound, but the loop took 4.3 times as long, and 4,094 of 4,096 results differed from the stock build's.
So every such service would give other answers live, to spare a replay that fails loudly on another vendor's processor. It was not built into `reprise build`.
Left to try: note them in the binary, and refuse to replay it on another vendor's processor.
A refusal by the binary, at build or at replay, would also stop programs that link such code and never run it, and those replay today. A narrower one needs an event at the first use, with a sample of the processor's results.
**Test.** `TestKnownIssueApproximateInstructionsAreLeftToTheProcessor` in `internal/instrument/rewrite`
**Cost.** None.
