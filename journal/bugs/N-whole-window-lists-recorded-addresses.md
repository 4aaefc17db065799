# A whole window lists recorded addresses among its outside peers

State: fixed

**Found by** an independent test of hosts on separate networks.

**How it showed.** "Outside peers" had node and Service addresses that only recorded processes used.

**Cause.** A whole window dropped an address only if its own logs paired every connection, and its [run-up](J7-run-up-calls-a-sender-outside.md) may hold just one end of some.

**Fix.** It also goes by the summaries' table of peers, as a partial window does.

**Test.** `TestAWholeWindowListsNoRecordedAddressAsOutside` in `internal/window`.

**Cost.** None.
