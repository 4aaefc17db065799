# N: a rerun that began before a divergence could start from other memory

State: fixed

**Who found it.** A review of the journal.
**How it showed.** With offload, a data race can change memory long before an event shows it. A rerun replayed only up to the change, and listed nothing.
**Fix.** A segment that has offloaded before the change is first replayed to its end. If it diverges, that process's part in the rerun is a guess.
**Test.** `TestADataRaceCostsOnlyTheMemoryOfItsOwnSegment` in `test/conformance`
**Cost.** One more replay of those segments in each rerun.
