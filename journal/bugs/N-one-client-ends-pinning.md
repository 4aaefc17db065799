# N: one client can end pinning for good

State: fixed

**How it showed.** By reading. After 32,768 changes of pins, which one client could make by itself, a cluster refused every new pin for ever. Revoking the client did not help.
**Cause.** [The bound on pins' items](N-client-pins-all-time.md) was shared by all clients, and those items are never deleted.
**Fix.** Each client's name may ask a recorder for 500 pins a day. Confirming or removing a pin is never refused.
**Test.** `TestOneClientCannotEndPinning` in `internal/store/recorder`
**Cost.** The count is in memory, and starts again with the recorder. Reasoned: a hostile client can add about 1 MB of items a day until it is revoked, and every pull reads them.
