# N-range-misses-a-later-part: `find --from` misses text whose body began before the range

State: fixed

**How it showed.** `find` listed a part at some time, and `find --from` that time did not list it.
**Cause.** A whole body was judged by the time of its head. Separately, in a search of several rounds, a body that awaited the next round was always taken apart, and lost its links.
**Fix.** If the head is before the range, the parts in the range that hold the text are listed. A waiting body is judged in its own round. `export` has a body only at its message, so its range still goes by the head.
**Test.** `TestARangeThatBeginsAfterAHeadHasItsBodysText` and `TestABodyThatAwaitsTheNextRoundStaysWhole` in `internal/query/inspect`
**Cost.** None.
