# N: `races` does not say that it leaves out two requests on one connection

State: fixed

**How it showed.** Two goroutines each made a request, and their pool put both on one connection. `races` said that no deliveries had raced.
**Cause.** A race is defined between two connections. The record orders all that one process does, so it cannot show that the second request did not depend on the first.
**Fix.** The command says when a history holds such requests, as it does for outside clients. The list is unchanged.
**Test.** `TestRequestsThatShareAConnectionAreNamed` in `internal/query/inspect`
**Cost.** None.
