# N: a stranger at the recorders' addresses makes a starting agent exit

State: fixed

**How it showed.** By reading, and then in the test. If its recorders' addresses answered with another authority's certificate, an agent that had worked before would exit at start. It should spool, or its services' rings fill.
**Cause.** [The check of an agent's keys](N-foreign-certificate-starts.md) believed a peer that had proved nothing.
**Fix.** The agent notes in its data folder which fleet has accepted it. From then on, with that fleet's keys, only a refusal by recorders that it has authenticated makes it exit.
**Test.** `TestAStrangerAtTheRecordersAddressesCannotStopAnAgent` in `internal/cli`
**Cost.** One small file. An agent that has worked, and is then given another fleet's addresses, keeps running and spools.
