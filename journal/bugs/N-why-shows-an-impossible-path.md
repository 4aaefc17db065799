# N: why showed a path that returned before it left

State: fixed

**How it showed.** Of two replicas on one host, `why` said `unknown`, and its example left at .742667 and came back at .740247.
**Cause.** The example was the last way out within the whole uncertainty after the way in.
**Fix.** A way out before the way in is sought first. A pair is shown only if the stamps, and a clock that both processes read, put it in that order. The verdict is unchanged.
**Test.** `TestWhyShowsNoPathThatReturnsBeforeItLeaves` in `internal/query/inspect`
