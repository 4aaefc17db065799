# N-dup2-onto-the-shims-descriptor: `dup2` onto some numbers from 232 fails

State: fixed

**How it showed.** It gave `EBUSY`, where stock Go succeeds.
**Cause.** The driver's own descriptors have those numbers, and [were only protected](N-service-closes-the-shims-descriptors.md).
**Fix.** The driver moves its descriptor first (`move` in `live/own.go`). It waits for a copier that uses the old number, and for any thread that is about to write to it. The call still fails if the process has no free number at all.
**Test.** `TestAServiceMayTakeTheShimsDescriptors` in `test/conformance`
**Cost.** Such a call gives up a checkpoint that is being copied, or stops the process until one that was taken is written. Two atomic instructions for each job (reasoned).
**Checked.** `dup2` onto each number from 60 to 300, repeated for two seconds beside HTTP, syncs, signals, children and checkpoints of a 120 MB heap, on one core and on all; a child with 320 descriptors; an `execve` afterwards; and each number from 3 in an idle process. All worked, and what had no hole replayed. The probe `high-descriptors-outgrown` now shows that the epoll set's new number is used on all cores.
