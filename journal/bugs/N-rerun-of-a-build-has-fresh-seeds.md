# N: the same `rerun --binary` went otherwise each time

State: partly fixed

**Who found it.** A comparison of the documents with each other.
**Cause.** The new process took its seeds from the kernel, and CPUID told it which core it was on.
**Fix.** The core's ids are 0. The seeds are still fresh.
**What is left.** The first image still differs, probably in the addresses at which the kernel put the stack and the vDSO. Turning that randomization off would weaken the sandbox, and was not tried.
**Test.** Open: `TestKnownIssueTwoRerunsOfABuildHaveTheSameImages`.
**Cost.** None.
