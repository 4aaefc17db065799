# N: the test of a first image's killed writer fails on a busy machine

State: fixed

**How it showed.** `TestTheFirstImageOutlivesItsWriter` failed once in CI, beside other fleets, with "its image was never finished".
**Cause.** The test was wrong. It looked for the writer in `/proc/locks`, and one reading of that took 2.4 s among 2,000 locks. A process waits only 2 s for its first image, so it had gone on, and its writer could no longer be replaced.
**Fix.** The test reads the process's own children, and which system call each is in. Its checks are unchanged.
**Test.** The same, which passed 20 runs of 20 beside the same load.
**Cost.** None.
**Checked.** A review found the test as strict as before. With the replacement of a killed writer taken out, it failed in 2 runs of 2; as it is, it passed 10 of 10 on a busy machine.
