# K16: signal.Ignore is not inherited, a bad pointer kills, and sendfile fails

State: fixed

**How it showed.** A child died of SIGHUP; the process died where stock Go gets `EFAULT`; a direct `sendfile` got `EINVAL`.
**Cause.** The shim answered for the kernel.
**Fix.** The first two are L12 and G8. Direct calls of `sendfile`, `splice` and `copy_file_range` are made and recorded. Go's library does not use them while it is recorded, so its bytes stay in the record.
**Test.** `TestSignalsAreTheKernels` (`ignored`) and `TestFileCallsAreTheKernels` (`bad-pointers`, `copies`) in `test/conformance`
**Cost.** Bytes that a direct call moves are not in the record. A socket that one uses loses its tags, one to stdout or stderr makes a hole, and a rerun cannot answer them.
