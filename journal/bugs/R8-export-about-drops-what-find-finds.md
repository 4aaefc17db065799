# R8: export --about leaves out messages that find lists

State: fixed

**How it showed.** An id in a protobuf bytes field gave an export without those hops.
**Cause.** The export had a search of its own, in the JSON alone.
**Fix.** It exports the events that `find --decoded` lists.
**Test.** `TestSearchesSeeAllThatWasSaid` in `internal/instrument`
**Cost.** `--about` replays twice (reasoned).
**Checked.** Its case fails before the fix and passes after it. Its test had no field that is shown as base64, and now has one.
