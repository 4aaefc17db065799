# Rebuilding the reads that no cache has

**The problem.** A segment replays alone from its host's cached reads. Without them it needs the bytes that its senders wrote, and it got those by running them all in its own task. A service that everyone calls has the fleet for senders.
With one host lost, one worker ran 29, 60, 120 and 301 processes at once in fleets of 30, 60, 120 and 306, in 340 MB to 2.4 GB. At 2,400 the task took 20 GB, and the replay did not finish. A history and a lazy window each had a closure of their own, with the same growth.

**The decision.** A sender that has its own frames needs nobody, so it runs in an ordinary task and returns just the bytes that were read from it. `replay.Rebuilder` does that for every command:

1. It follows the senders outward, and asks each one's host for its first and last frame. Those that lack them are readers too.
2. A task beside each reader's recorders lists its reads: which write, which bytes. It first recalls what is stored.
3. A task for each sender's host replays as far as the last write that is wanted.
4. The bytes go with the reader's task, or into the lazy window, as frames. They are also stored, under the reader's segment.

A rebuilt frame may lack some reads, and the replay then takes those from a sender in the same window, as it always could. So one rule is left: segments that lack frames and need each other run together.
The same fallback serves for all that is rare. A sender that diverges, a read that names no write, and a spliced read of `small_logs` each put that sender beside its reader, and the old code reports what is wrong.

| Option | What was found |
|---|---|
| Take the bytes from the senders' own cached frames | They are not there: tagged HTTP and gRPC writes are cached only at their readers. |
| Run the senders one by one inside the reader's task | A prototype was exact, with 4 processes at once. But one worker still fetches and replays the fleet, across regions. |
| Always make whole frames, by replaying a group once with an observer | Every reader would then run alone. But an epoch with no cache would be replayed twice, and its 5 GB of frames would pass through the leader. |
| Learn that a sender lacks frames only when its task fails | Each layer of such senders has the cached ones replayed again, and with no cache at all every log is read for nothing. The probe costs one round trip for each layer. |
| Store by sender, or by pair | A replay asks for a host's readers and `state` for one, so they would share nothing. A reader's payloads are facts about its events, whatever the window. |
| For SH2, judge a host's silence for each segment, and replay on the leader if most are silent | It is two lines, but does nothing where under half of the hosts lack frames. Joining the processes by probes covers both. |

**Measured,** one run each on a busy machine:

| Case | Before | After |
|---|---|---|
| SH1, 60 processes: at once on one worker; MB | 60; 550 | 4; 209 |
| SH2, 90 processes: times the recorded events dealt; at once; CPU | 17; 1,317; 324 s | 2.1; 90; 33 s |

**Growth with the fleet.** SH1 ran 4 processes at once at 60, 150 and 300. Its figure for a worker was 201 to 387 MB in three runs at 60, 402 at 150 and 416 at 300, one run each. That figure doubles when a sample catches a child before its exec, whose size is still its parent's.
Sampled apart, the largest worker itself had 174 and 188 MB at 60, and 208 at 150, and its replayed processes about 25. The run at 300 was not sampled so.
A fourth run at 60 ran them all together, which showed [another bug](bugs/N-readers-of-a-lost-host-are-taken-for-lost.md).

**The ten seconds.** SH1 takes 10 s more than its control. Its window ends before the host is lost, so the plan does not show the loss, and the first round waits out `patientTimeout` on the frozen host. Once all of a segment's reads are rebuilt, its host is not asked again. At first no host that was taken for lost was asked again, but a cluster that is only cut off at the window's end looks lost too, and all its processes would then have run at once.

## An epoch that no cache has

It still needs one machine with the fleet's memory, but only once. Any task that replays a segment in the place of its frames stores all that the segment read, on the recorders of the segment's own cluster. Every task first asks for such reads, and a probe that finds no frames asks too. So a restored segment runs alone, and supplies its readers, like one that has its frames.

| Option | What was found |
|---|---|
| A task of its own that replays the epoch and stores, before any other | One code path, but a `replay` or a `history` would run the epoch twice. It is used only for a lazy window, whose own replay is on a machine that may be small. |
| An observer that gathers the reads | An observer changes a replay: it goes on past a data race, and shows every body. The task's own loop keeps them instead. |
| A frame for each run, as a second source of frames | 144,000 results for an epoch, and a part that was never cached has no name to ask by. |
| Send the stored reads through the leader, as rebuilt ones are | 5 GB for an epoch, for each search of it. |

A replay takes a missing read for damage, so stored reads say how far they reach. A plan that is not cut lists more events than its task will have, so the reach is a time as well as an event. A segment with uploaded frames is not stored, since another plan may not know of the upload.

On the hosts, [what a replay needs now outlasts the rest](../docs/cache.md#size), so this should be rare. A frame that has no small one, because that would be over half its size, goes in the lasting files whole. Writing it twice would have cost the agent up to twice the encryption.

**Not done.** A command with no workers stores nothing. The recorders keep about seven such epochs of the full fleet, by estimate. Whoever deals holds the rebuilt bytes, so a round of a replay rebuilds at most 30 million events. None of this has run at full size.
