# F7: a fault outlives `fault clear` and its own end

State: fixed

**How it showed.** A dropped call, a held connection and a slow sync stayed stuck for up to a day after a confirmed clear.

**Cause.** The length of a hold was fixed when it began, and nothing looked at the plan again.

**Fix.** A hold is cut to the end of its fault, plus 0.5 s so that a short one at the last moment keeps its length. A plan that ends a rule early releases held sockets and syncs. While package `rpc` holds anything for over 0.2 s, one goroutine asks the port five times a second whether faults were cleared (`OpCleared`), so the release replays.

**Test.** `TestAFaultDoesJustWhatItsFileSays` in `test/fleet`; `TestADelayEndsWithItsFault` in `internal/fault`

**Cost.** Format: a new question at the port, five events a second while a fault holds a message. Reasoned.

**Checked.** The case passes. The code was read, and nothing was found.
