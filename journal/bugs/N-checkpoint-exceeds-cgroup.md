# N-checkpoint-exceeds-cgroup: a checkpoint's copy gets the service killed for memory

State: partly fixed

**How it showed.** A 200 MB heap in a pod with a limit of 600Mi used 420 MB in stock Go. Recorded, it was killed four times in a minute.
**Cause.** An image is a file on tmpfs as large as the process, and is charged to the cgroup of its writer.
**Fix.** Before each checkpoint but the first, the driver reads the limit and usage of its cgroups (`shim/live/cgroup.go`), counting page cache as free. Unless twice the process's size is spare, and room for it to be as large as it has ever been beside its image, the checkpoint is put off,
and `reprise status` says why. A copy is given up if the process meanwhile grows by half of the room that is left.
**Tried.** What is left: a process that for the first time nearly triples between the end of a copy and the agent's storing it can still be killed. The ring, the first image and the copy of the binary are charged too, and can exceed 15% of a small service.
A service with a tight limit gets no checkpoints. All three would be cured by having the agent allocate these files' pages, so that they are charged to it. The test shows the process made-up cgroup files; no real limit was tried.
**Test.** `TestNoImageIsWrittenBeyondTheCgroupsLimit` in `test/conformance`; `TestKnownIssueAnImageStaysChargedToItsService` there shows what is left
**Cost.** A service whose limit is under three times its size takes no checkpoints, so its inputs are kept and its run-up grows. Two to four small reads for each level of cgroup at each checkpoint. Reasoned.
**Checked.** By reading only, against the files of both versions of cgroups. Still no real limit was tried.
