# With small logs, a recorded peer's reads and writes through NAT were called outside

State: fixed

**How it showed.** By reading. A request of over one read left neither a payload to sum nor the checksum of a whole write, so its connection's ends were neither paired nor doubted. Its messages still named their peers.
**Fix.** A spliced read also matches a probe that its body's sender wrote, and that ends with the body or with the read. Its other bytes are summed as before. Both ends are then `unknown`.
**Limit.** A write that goes on past its body, and is read together with the next, is not matched. A connection has up to three probes.
**Test.** `TestEndsAreDoubtedThoughTheirReadsAreSpliced` in `internal/pairing`.
