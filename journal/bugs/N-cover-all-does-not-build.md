# N: -cover -coverpkg=all does not build

State: fixed

**How it showed.** The cover tool could not find the shim's files.
**Cause.** The go command does not apply an overlay to that tool. Covering `net/http` would have dropped its hooks silently.
**Fix.** `reprise build` applies the overlay itself, and adds no counters to the shim, `runtime` or `syscall`.
**Test.** `TestBuildsThatChangeEveryPackageAreRecorded` in `test/conformance`
**Cost.** Those two packages report no coverage.
