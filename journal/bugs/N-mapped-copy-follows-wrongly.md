# N-mapped-copy-follows-wrongly: three calls leave a copied or shared mapping wrong

State: fixed

**How it showed.** After a `pwrite` on a descriptor with `O_APPEND`, the mapping showed the bytes at the offset given, where the file did not have them. A locked mapping became writable when its file was shortened. `MADV_REMOVE` of shared memory failed, and `MADV_DONTNEED` then emptied it.
**Cause.** Linux ignores that offset. Locked pages are emptied by mapping new ones, which were writable. Shared anonymous memory is private underneath, and the kernel refuses `MADV_REMOVE` for that.
**Fix.** Such a `pwrite` puts the real mapping in the copy's place, in a hole. The protection is applied again. `MADV_REMOVE` empties the pages.
**Test.** `TestMappingsAreTheKernels` (`mapped-appended`, `mapped-locked-pages`, `shared-removed`) in `test/conformance`
**Cost.** One `fcntl` for each descriptor that writes to a mapped file at an offset (reasoned).
