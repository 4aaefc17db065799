# N: the same `rerun --binary` went otherwise each time

State: fixed

**Who found it.** A comparison of the documents with each other.
**Cause.** The new process took its seeds from the kernel, and CPUID told it which core it was on.
**Fix.** The seeds follow from the window and the process, and the core's ids are 0. Two reruns are the same, event for event. It needs a build of this release.
**The images.** The first one still differed, in 18 words and three pages: the addresses of the stack and the vDSO. A new build now starts with their randomization off. That is only until its first checkpoint, before any package's `init`, and the sandbox rests on its filter, since a window's binary may be any code.
**Test.** `TestOnlyTheFixedBuildCures`.
**Cost.** None. The images still differ between kernels, or in a container that refuses `personality`, as Docker's default profile does.
