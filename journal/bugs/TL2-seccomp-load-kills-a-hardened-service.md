# TL2: the wrapper of seccomp_load killed a hardened service

State: fixed

**Found by** a test of the fix for [filters of C code](QT3-own-filter-kills-the-service.md), which caused it. No release had it.
**How it showed.** A service that uses libseccomp died of SIGSYS at each start, under an earlier filter that kills for `memfd_create`.
**Cause.** The wrapper made that call to get a file for the program, and nothing judged it.
**Fix.** The driver makes the file, in the host folder, by calls that it needs anyway and that it judges. The wrappers make only `getpid`, `gettid` and `nanosleep`, as Go's runtime does, and none on a C thread that already has a filter of its own.
**Test.** "library" and "harmless-library" in `TestAServiceOutlivesAFilterOfItsCCode` in `test/conformance`
**Cost.** `seccomp_load` takes 40 to 50 ms while recorded, and not 20 to 30.
