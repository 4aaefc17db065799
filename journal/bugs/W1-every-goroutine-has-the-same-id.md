# W1: libraries that read a goroutine's id see the same one everywhere

State: fixed

**How it showed.** A service whose mutexes come from go-deadlock exited with "Recursive locking", even with no agent. `goid.Get` answered 2 in every goroutine.
**Cause.** Such libraries read the runtime's `g` by offset. An edit of 0.5 added a field ahead of `goid`. Other edits moved later fields of `g`, and every field of `tls.Conn`, `timer` and `rngSource`.
**Fix.** An edit can now add fields only at the end of a struct, so the stock fields of every struct keep their offsets. Moving the one field would have left the next edit free to do the same.
**Test.** `TestAddedFieldsMoveNoOthers` in `internal/instrument` compares the debugging information of a stock and a built binary, on both releases of Go.
**Cost.** None.
