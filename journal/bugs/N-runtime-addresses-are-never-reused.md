# N-runtime-addresses-are-never-reused: the runtime's own memory moved up without end

State: fixed

**Found by** a test of what runs inside a service, as a lead.

**How it showed.** With the flight recorder on, the extent grew by 0.15 MB a second. A checkpoint scans all of it while the process stands still, and the copier gives up at 1 TB.

**Cause.** The shim chooses the address of each of the runtime's mappings, and always took the next. The tracer maps and frees its buffers for as long as it runs.

**Fix.** Up to 4,096 freed ranges are kept, and given again to mappings of the same size. That follows from the run, so a replay does the same.

**Test.** `TestWhatAServiceClosesLeavesNothingBehind/traces` in `test/conformance`.

**Cost.** 32 kB of the binary's data, which is touched only as far as it is used.
