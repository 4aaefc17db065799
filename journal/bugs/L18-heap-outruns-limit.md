# L18: the heap grows to several times GOMEMLIMIT

State: fixed

**How it showed.** Under a burst of large requests the heap reached 2.2 GB with a limit of 286 MB.
**Cause.** Once the collector has half of the CPU, Go's limiter stops all assists and counts on the background marker, which had one slice in sixteen.
**Fix.** While the limiter is on, the marker has every other slice. That alone still gave 970 MB, so assists also go on whenever the heap is a quarter over its goal.
**Test.** `TestTheHeapKeepsNearItsLimit` in `test/conformance`
**Cost.** A service at its limit spends more of its thread collecting, and a request that allocates may wait for the cycle to end. Reasoned. The heap of the case measured 270 MB, and stock Go's 298.
**Checked.** With `GOGC=off` and a limit of 100 MB, 50 goroutines that allocate pointers peaked at 136 MB resident against 102 in stock Go, and with a live heap of 140 MB, above the limit, at 162 against 112. Both ended, and replayed exactly.
