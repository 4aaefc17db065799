# A history when a host is silent

**The problem.** At full size, a history with one host paused was stopped after it had fetched 14 GB. Whatever a host had not scanned was replayed, from the user's time to the story, and a process whose reads are not cached needs all its senders.
A healthy history had a second cost. To learn what the hosts had left out of `--within`, it planned all 20 minutes, which is about 1.2 GB of summaries at 480 hosts.

## What is replayed

These were measured with a prototype on the production profile, at 60 processes. Each answer had the same 156 events.

| | Segments | MB | s |
|---|---|---|---|
| Healthy | 26 | 459 | 27 |
| A host paused, and all of it replayed | 39 | 579 | 36 |
| The same, asked 75 s early | 53 | 727 | 45 |
| **Only what other hosts' hits name** | 26 | 459 | 29 |

Every message is cached at both ends, so the rule loses no message that has one end on another host. The prototype stopped there, and had four holes.

| Hole | Closed by |
|---|---|
| A named process passes the text to another silent one | What a replay finds names peers too, and the step is repeated until nothing new is named. |
| A request through a proxy names no peer | Its reply does, so hosts report the first reply to each hit. An unanswered request may have gone anywhere, and has all of that time replayed. |
| A raw write names no peer in its own record | A test by someone else found that this lost a hop between two processes of a frozen host. Leads now come from the table of links, and a recorded peer that cannot be named counts as any. |
| The answer claimed all of its time | Each skipped process is a gap under `missing`, so a script that trusts `from`, `to` and `missing` is not misled, and finding nothing exits 3. |

The rule does not apply to a window of under 1.25 million events, which costs about 20 s of CPU at worst. Segments that need few or no senders, as after a lost frame or at the messages level, are still replayed unnamed, the smallest first, up to that many events.
That bound came from the profile's hot process: 20,000 messages a second at the messages level, which no host caches, and which every history fetched whole.

With the rule, one history of 30 processes had the same 157 events with a host paused as without. That host had some of the story's processes, so their senders ran too: 63 s of CPU against 39.

## Who says what was not scanned

| Option | Verdict |
|---|---|
| Plan all of `--within`, and compare | What we had. It grows with the fleet, and was in the critical path. |
| Each host reads its own summaries from the recorders | The same gigabyte, moved to the recorders |
| Each host lists its failures | Wrong whenever something is lost unnoticed, such as a deleted file or a dropped entry |
| **The cache's index repeats each summary's runs, and ends them with a count and a serial number** | Chosen. Time counts only between consecutive summaries whose entries are all sound, so any loss shortens the claim. It takes 89 bytes for each process and second. |

The story's own time is still compared with the sealed record. An account decides only what is said, or replayed, beyond it. An agent of 0.7 gives none, and all its time beyond the story is then named.

So the scan of all of `--within` no longer has to end before anything is fetched. It runs beside the replay, through the same tunnels, and a further hit repeats the step.

**A wrong guess.** I meant to begin each account 2 s after its first summary, since an event can be stamped after its summary's promise. Every host's first seconds would then be unscanned, and every small fleet would replay its whole past.
A summary already says how late the events of earlier ones can be, so the account begins exactly there.

## How it is checked

`TestASearchReplaysOrListsAllThatNoHostScannedAndLosesNoMessage` passes stories through 300 random fleets with silent hosts. `TestAHostNeverAccountsForARunThatItDidNotScan` damages a real cache at random.

## What is left

Text that is only in a skipped process's output or outside traffic is [named and not found](bugs/O22-history-stops-at-a-silence.md). A silent host also costs a flat 3 s, for which the first scan waits.
