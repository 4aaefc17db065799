# SG4: MySQL's scheduled events were ignored

State: fixed

**Found by** an audit against the servers' own manuals.

**How it showed.** An event deleted holds after a second. A late read still found one on the copy: a false `absent`.

**Cause.** A copy runs no events, and did not read them.

**Fix.** Every table that an enabled event reaches is in doubt, unless the settings show the scheduler to be off. The events of a dump are read and not made. MySQL's functions are now believed by an allow-list too, in statements, views, triggers, routines and defaults.

**Test.** `TestATableThatAScheduledEventChangesIsInDoubt`, `TestOnlyAKnownFunctionIsBelieved`.

**Cost.** A moved request about such a table is a guess. A dump that was made without `--events` does not show them.
