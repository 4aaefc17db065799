# SE8: a private mapping of a file could not grow

State: fixed

**Found by** a test of what runs inside a service.

**How it showed.** `mremap` failed with `EFAULT` after stores to two pages that lay apart. One such mapping came to 56,000 areas, of the 65,530 that Linux allows.

**Cause.** Each page is opened as an area of its own. Linux ties an area to its private pages at its first store, and never merges two that were tied apart. `mremap` grows only one area.

**Fix.** As a private mapping becomes writable, the driver has the kernel copy its first page, and discards the copy. The whole area is then tied once, and its parts merge again.

**Test.** `TestAPrivateMappingCanGrow` in `test/conformance`.

**Cost.** Such an `mmap` reads one page, and makes two more system calls.
