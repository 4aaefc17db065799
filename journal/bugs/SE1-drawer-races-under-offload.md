# SE1: a shared generator with no state diverged under offload

State: fixed

**Found by** a test of what runs inside a service.

**How it showed.** Handlers shared a `Rand` of math/rand/v2 over a source that needs no lock. `replay` exited 4, and blamed a data race that the service did not have.

**Cause.** The shim adds to each generator the id of its last drawer, so that a rerun knows when one is shared. An offloaded goroutine read and wrote that, and came back if it found another's id. So where a stretch ended depended on another thread.

**Fix.** A stretch only lists the generators that it has used, in its own slot. The serial thread notes those draws when it rejoins.

**Test.** `TestOffloadedGoroutinesMayShareAGenerator` in `test/conformance`.

**Cost.** A stretch ends at its ninth generator on the heap.
