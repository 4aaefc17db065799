# TE8: new hashing takes no time

State: fixed

**Found by** a test of the fix for SD13, against the same delay made live.
**How it showed.** A late request missed a cache and hashed 300 MB, which live was over its limit of 100 ms. The rerun confirmed `absent`.
**Cause.** The model counts preemption checks, and assembly has none. And any recorded stretch with as many checks excused new work, such as PBKDF2's; [SD13](SD13-new-work-took-a-tenth-of-its-time.md) has that half.
**Fix.** `reprise build` has each call of a package's own assembly report the length of its bytes, or the size of its array. Only a rerun's answers turn the count on, and it never enters a register, so no checkpoint depends on it. The model charges 1 µs for 1,000 bytes. A process that is 4 ms in arrears, after its recorded pace and stalls, has guessed. It is also preempted after 4 MB, so a loop of hashing [no longer spins](N-rerun-spins-in-assembly.md).
**Tried,** on paper. The real CPU time of a step would cover all code, but the same rerun would give other bytes on a busy machine. Counting the bytes as checks would change when a live service is preempted. Metering functions that return an `int` would charge each search for the whole of its buffer, so that scanning lines would seem quadratic.
**Test.** `TestMeter`, `TestNewWorkInAssemblyTakesTimeAndIsAGuess`, `TestNewWorkInAssemblyIsAGuess`.
**Cost.** Two short calls before each such function, live too. Work that is faster than 1 GB/s, such as a checksum of over 4 MB at once, is a guess even if the recording has it. A build of 0.8 has no meter. Searches, copies, and the library's single passes in Go are not metered.
