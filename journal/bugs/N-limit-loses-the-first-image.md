# N-limit-loses-the-first-image: a service with a memory limit is never recorded

State: fixed

**How it showed.** In a real cgroup, a server of 11 MB was in a hole for its whole life: with a limit of 256 MB under an agent of 0.2, and with `reprise record` inside the same limit of 128 MB. 0.2 recorded both. No release had this.
**Cause.** Its binary was over a fortieth of its limit, so [only the agent could allocate the copy](N-checkpoint-exceeds-cgroup.md). An agent of 0.2 cannot, and a new one kept 64 MB of even a small limit for itself.
It also allocated no ring in a folder that was over half full, however large.
**Fix.** In a folder that has no allocator's socket, a process goes by what is spare, as in 0.2. The agent keeps at most a quarter of its limit, and at most 256 MB of the folder, from such requests.
**Test.** `TestAProcessWithALimitIsRecordedByAnAgentThatCannotAllocate` in `test/conformance`; `TestAnAgentWithASmallLimitStillAllocatesABinary` in `internal/host/hostdir`
**Cost.** Under an agent of 0.2, the ring and the binary's copy can still take a service over a tight limit. Reasoned.
