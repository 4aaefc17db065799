# N-one-slow-open-slows-a-rerun: one slow creation of a file makes every open in a rerun as slow

State: fixed

**How it showed.** `TestRerunCarriesOn/pprof` failed on a busy machine: the server took 14 messages after the change, and 147 in the same time live. Nothing was listed as assumed. That window was not kept. Of 356 more, recorded 14 at a time on 8 busy cores, 3 failed alike; the worst had 27 messages for 112.
**Cause.** A rerun made a call block for the median time of the recorded calls of that number *that had blocked*, however many had returned at once. Live, an open becomes a job only if it creates or truncates. The server creates one file as it starts, which took 6.7 ms in the worst window, and opens four to read for each profile, in some µs. In the rerun each of those took 6.7 ms. It shows only if the rerun begins in the epoch of the start. 0.1 has the same model.
**Fix.** `open`, `fcntl`, `poll`, `ppoll` and `epoll_wait` block only with the arguments that make them block live. Any other call blocks only if at least half of its kind did in the recording. With that, none of the same 356 windows fails: the least share of the live messages is 0.74, where it was 0.24 and the test wants 0.5. The test is unchanged.
**Test.** `TestOnlyCallsThatWouldBlockLiveBlockInARerun` in `internal/rerun/simkernel`
**Cost.** A `connect` or `accept` on a blocking socket takes no time in a rerun if most of the process's other such calls took none. Reasoned.

**Checked.** By reading, its rules match those by which the live driver lets a call block.
