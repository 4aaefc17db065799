# N-mapped-copy-misses-a-concurrent-write: a mapped copy lacks one of two writes at a descriptor's offset

State: fixed

**How it showed.** Two goroutines each wrote 300 KB with `syscall.Write` on one descriptor of a mapped file. The mapping showed zeros for one of them, with no hole. `os.File` makes such writes in turn, and was not affected.
**Cause.** A write's place was taken from the offset afterwards, which the other write had moved.
**Fix.** The copy is read from the offset before the call, or with `O_APPEND` from the size that the file then had, to the offset after it (`guest/runtime/reprise_mirrors.go`).
**Test.** `TestAMappingShowsItsFile` (`mapped-two-writers`) in `test/conformance`
**Cost.** One more `lseek`, and event, for each `write` to a mapped file; none for `pwrite`, which bbolt uses (reasoned).
**Checked.** bbolt with three writers and three readers stayed exact on tmpfs and ext4. The range that is read again was checked by reading alone.
