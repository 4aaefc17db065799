# N-mapped-copy-is-not-a-file: the copy of a mapped file differs from a mapping in two ways

State: open

**How it showed.** Reading past the file's last page gives zeros, where stock Go faults. After a private mapping's descriptor is closed and the mapping is written to, `MADV_DONTNEED` does not bring the file's bytes back. Both replay as they happened.
**Cause.** The copy is anonymous memory, readable throughout, and the file cannot be read again once its descriptor is closed.
**Tried.** Nothing yet. Pages past the end could be kept inaccessible, and opened as the file grows, if the checkpoint's copier passed over them. The second needs a descriptor that the driver keeps.
**Test.** `TestKnownIssueACopyBehavesAsAMappingOfItsFile` in `test/conformance`
**Cost.** None.
