# Y9: idle connections at the metrics port crash a recorder

State: fixed

**How it showed.** A peer with no key left connections open until the recorder had no descriptors, and etcd panicked.
**Cause.** Neither listener bounded its connections, and a call had no limit of time and one limit of size, 128 MB, for every role.
**Fix.** The metrics page keeps 64 connections, and `ui` 256. A recorder keeps 4,096 that have made no call, 128 for each host and 4,096 for each other name, and no group gets over an eighth of the descriptors. A full group loses the oldest connection of the address that has most, so neither idle ones nor a flood shut out another address. One caller gets half of the room for large calls. Each call has a deadline, and a size that depends on the role and the call, checked before the body is read. A request's fields are counted before it is decoded. A flood through the same gateway, or from thousands of addresses, can still displace new connections while it lasts.
**Test.** `TestIdleConnectionsAreBoundedAndShutNobodyOut` in `metrics`, `TestAHostsIdleConnectionsAreBounded`, `TestOneCallerCannotFillTheIntake` and `TestCallsAreLimitedInSize` in `recorder`, and `connlimit`'s own
**Cost.** One more pass over each request's field headers (reasoned).
**Checked.** A flood from one address displaced everyone's new connections, and one host with slow bodies could hold all the room for large calls. Both are fixed as above.
