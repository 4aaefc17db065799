# G11: a checkptr build dies at start

State: fixed

**How it showed.** It died of SIGSEGV before `main`.
**Cause.** The compiler put calls of the runtime into the drivers.
**Fix.** The drivers are compiled with `-d=checkptr=0`, and they, `runtime` and `syscall` with the usual inlining, which also lets `-gcflags=all=-l=4` build.
**Test.** `TestBuildsThatChangeEveryPackageAreRecorded` in `test/conformance`
**Cost.** None.
**Checked.** The test's flags were given to 0.1, which cannot build with them.
