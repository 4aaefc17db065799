# R8: export --about leaves out messages that find lists

State: fixed

**How it showed.** An id in a protobuf bytes field gave an export without those hops.
**Cause.** The export had a search of its own, in the JSON alone.
**Fix.** It exports the events that `find --decoded` lists.
**Test.** `TestSearchesSeeAllThatWasSaid` in `internal/instrument`
**Cost.** `--about` replays twice (reasoned).
