# N-slow-output-out-of-order: lines that waited for a slow file are recorded in another order than the file's

State: fixed

**How it showed.** Caused by the fix of [N-slow-output-file](N-slow-output-file.md), and never released. With stdout and stderr in one file, whose lock was held half the time, 34 of 38 sealed windows listed the lines in another order than the file.
**Cause.** Several writes waited for the file at once. The kernel made them in one order, and each was recorded when its goroutine next ran.
**Fix.** A file has one such write at a time, and the next is started when that is recorded. A `RawSyscall` by a duplicate of the descriptor cannot wait for its turn, and makes a hole. A write to another file does not wait.
**Test.** `TestSlowOutputReplaysInTheFilesOrder` and `TestARawWriteByAnotherDescriptorDuringSlowOutputIsAHole` in `test/conformance`
**Cost.** That hole. In the same trial, 59 of 59 windows had the file's order.
**Checked.** With stdout and stderr in one contended file, and a checkpoint every 50 ms, six windows had the file's bytes in its order, and 18 reruns of them lost and repeated no line.
