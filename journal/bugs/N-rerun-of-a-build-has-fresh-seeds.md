# N: the same `rerun --binary` went otherwise each time

State: partly fixed

**Who found it.** A comparison of the documents with each other.
**Cause.** The new process took its seeds from the kernel, and CPUID told it which core it was on.
**Fix.** The seeds follow from the window and the process, and the core's ids are 0. Two reruns are the same, event for event. It needs a build of this release.
**What is left.** The first image still differs, probably in the addresses at which the kernel put the stack and the vDSO. Turning that randomization off would weaken the sandbox, and was not tried.
**Test.** `TestOnlyTheFixedBuildCures`. Open: `TestKnownIssueTwoRerunsOfABuildHaveTheSameImages`.
**Cost.** None.
