# N: a host leaves though an unrecorded service has just left a note

State: fixed

**How it showed.** By reading, and then in the test below. An unrecorded service starts as its agent says farewell, and another user empties its note. The agent sent no start notice, so the host left.
**Cause.** That last check went by the size of `unrecorded` alone.
**Fix.** It shares the check of `HasServices`, which also goes by that file's date and by `touched`.
**Test.** `TestANoteThatWasErasedKeepsAHostFromLeaving` in `internal/host/hostdir`
**Cost.** None.
