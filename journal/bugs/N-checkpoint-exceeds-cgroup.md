# N-checkpoint-exceeds-cgroup: a checkpoint's copy gets the service killed for memory

State: fixed

**How it showed.** A 200 MB heap in a pod with a limit of 600Mi used 420 MB in stock Go. Recorded, it was killed four times in a minute. 0.2 put checkpoints off unless the limit was three times the process's size, and could still be killed by its ring or its binary's copy.
**Cause.** Images, the ring and the binary's copy are files on tmpfs, and each page is charged to the cgroup that allocates it.
**Fix.** A process allocates at most a fortieth of its limit for each of the three. For the rest it passes the file to the agent over a socket in the host folder, and the agent allocates the pages (`shim/live/cgroup.go`, `hostdir/allocator.go`).
A copier or a writer waits for that; the thread that runs Go does not, and has its ring allocated 4 MB ahead. A fork can double the process by copy-on-write, so near the limit only the copier is used, and a fork's child is killed if the process grows by half of what was spare. The agent refuses what would bring it within 64 MB, or a quarter, of a limit of its own.
**Test.** `TestAProcessNearItsMemoryLimitTakesCheckpoints`, `TestAProcessAllocatesOnlyASmallShareOfItsMemoryLimit` and `TestAForkIsGivenUpWhenItsProcessGrowsNearItsMemoryLimit` in `test/conformance`, with made-up cgroup files; `TestAllocations` in `internal/host/hostdir`.
The second replaces `TestKnownIssueAnImageStaysChargedToItsService`, which wanted an image removed as the limit came near. That is still not done: an image of under a fortieth of the limit stays charged. The new test bounds what is charged instead, well within the 15% that is promised.
**Cost.** Reasoned. While its agent is away, a process with a limit under 40 times its ring (2.5 GB by default) has a hole after 4 MB and a fortieth of its limit, and takes no checkpoint that it would need the agent for.
If it starts then, and its binary or its first image is over that share, it is in a hole until the agent is back. An agent of 0.2 allocates nothing, so with one the process allocates for itself, and can be killed as before. A process with a limit waits for the agent at start-up, for at most 0.1 s and then up to 2 s if the agent is frozen.
Without `userfaultfd` a checkpoint is a fork, so that service still takes none under three times its size. The agent's cgroup pays for the host folder, and a service's limit no longer bounds [how much of that folder it can fill](N-allocator-serves-any-request.md).
**Checked.** The socket could be abused ([N-allocator-serves-any-request](N-allocator-serves-any-request.md)), and two ordinary set-ups were no longer recorded ([N-limit-loses-the-first-image](N-limit-loses-the-first-image.md)).
`TestAProcessAllocatesOnlyASmallShareOfItsMemoryLimit` tried no copier if an image was waiting as it stopped the agent; it now always does.
**Checked.** In a real cgroup (version 1), with a limit of 1.15 times the stock build's peak, an HTTP server that churns its heap ran for 15 s with a checkpoint due every 2 s. One run each, on a busy machine. None was killed, and each replayed exactly. Version 2 was not tried.

| Stock peak, MB | Limit | Recorded peak | Checkpoints verified |
|---|---|---|---|
| 413 | 475 | 401 | 3 |
| 50 | 57 | 45 | 8 |
| 11.8 | 13.5 | 10.3 | 8 |
