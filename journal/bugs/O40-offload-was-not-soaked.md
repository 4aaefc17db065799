# O40: offload had not been soaked to its end

State: fixed

**Found by** a review of the journal.
**How it showed.** No case was known. A missing gate would crash a live service, and the runs that would show one had never been finished.
**Evidence.** They now have been, with `--offload=always`, and showed no bug.

- All 1,000 rounds of `go test ./test/conformance -run Soak -rounds 1000 -record=--offload=always` passed.
- Of 3,630 programs and tests of Go's own, 3,614 behaved as in stock Go. The other 16 are [those that differ without offload](../go-suite.md), and 3,628 replayed exactly.
- `net`'s `TestSplice` made a hole, and `test/ken/chan.go` diverged. Go's race detector finds a data race in the latter, in `nrand`.

The fleets were not run with `offload: true`. [A race can still go unnoticed](N-offload-misses-a-quiet-race.md).
