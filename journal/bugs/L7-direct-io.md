# L7: O_DIRECT fails

State: fixed

**How it showed.** Every read and write of such a file failed with `EINVAL`.
**Cause.** The payload was copied to a buffer that was not aligned.
**Fix.** The copy starts as far into its page as the service's buffer does, so the kernel accepts or refuses both alike. The parts of a vectored call of up to 1 MB are joined, and the copy is no better aligned than the worst of them.
**Test.** `TestFileCallsAreTheKernels` (`direct`; it needs a temporary folder on a disk to fail) in `test/conformance`
**Cost.** None.
**Checked.** A vectored write whose second part is misaligned succeeded, where the kernel refuses it. Fixed, and added to `direct`.
