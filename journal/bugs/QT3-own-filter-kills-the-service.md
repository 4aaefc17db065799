# QT3: a service's own seccomp filter kills it for the driver's calls

State: open

**Found by** an independent test of the driver.
**How it showed.** Once started, a service installed a filter that kills for `openat`, and opened nothing more. Recorded, it died of SIGSYS within a second.
**Cause.** The driver opens `/proc/self/statm`, among others. It tries its calls only under the filters that are there as it starts (`shim/live/filter.go`).
**No fix has been tried.** `shim/live/bpf.go` can already read a new filter. The driver should stop recording for good before one is installed that may kill for any of its calls.
**Test.** `TestKnownIssueAServiceThatForbidsItselfOpenIsKilled` in `test/conformance`.
