# L7: O_DIRECT fails

State: fixed

**How it showed.** Every read and write of such a file failed with `EINVAL`.
**Cause.** The payload was copied to a buffer that was not aligned.
**Fix.** The copy starts as far into its page as the service's buffer does, so the kernel accepts or refuses both alike. The parts of a vectored call of up to 1 MB are joined, so only the first one's alignment is checked.
**Test.** `TestFileCallsAreTheKernels` (`direct`; it needs a temporary folder on a disk to fail) in `test/conformance`
**Cost.** None.
