# An outside test of workers, histories and verdicts

This follows [the attempt on the invariants](breaking-the-invariants.md), for the later redesigns of 0.8. A model that wrote none of the product read each change as it came, and then tried to break it through the command line.
The truth was the lines that services printed, a pulled window, or the same delay applied live.

All of it ran on one shared machine, at a load of 20 to 1,100 on 32 cores. So nothing here says anything about speed, and most scenarios ran once or twice. The scripts are not in the repository.

## What was found

| Where | Find | Outcome |
|---|---|---|
| A story's confirmation | **A false confirmed `absent`.** The confirmation stopped once the story's text had been silent for 5 s, and the symptom came from a timer of 9 s. A pulled window and the live fleet both gave `caused`. | Fixed: it runs to the window's end |
| `--binary` | **A false confirmed `persists`.** To keep the recorded race, an `INSERT` was held for 308 ms until its rival wrote too. Live, that build never showed the symptom. | Fixed |
| | The same hold could undo a race. The unchanged build then "looked cured", and a real fix was `inconclusive`. | Fixed |
| [A silent host](silent-hosts.md) | A raw TCP hop between two of its processes was skipped, with the false cause that no message of the story named it. | Fixed |
| A history on a worker | With `--offline`, its stub gave exit 0 and no events for `find`, `check` and `replay`. | Fixed: exit 1 |
| [Workers](workers.md) | By reading: two builds with no revision, or with uncommitted edits, counted as one release, and would believe each other's stored results. | Fixed. A worker of another build was then refused. |
| `open` | For a partial span wholly within a host's absence, `inventories` names that host, and `pull`'s does not. Both list it as missing. | Fixed: an overview has the time that each host accounts for |
| memcached | A bystander's first miss, which met a stall of the recording, makes the story's verdict `inconclusive`. The remedy that it names, `no_expiry`, does not apply to a key with a time to live. | Fixed later: `TestABystandersMissMayBeEarlyByARecordedStall` |

Each fix above was checked with the scenario that had shown it, or as the row says.

## Verdicts on ordinary systems

Eleven small systems were written from the manual alone, each with one race and the usual client library. Each had about 40 other requests a second, on uneven keys in the same tables.

| Store | Races |
|---|---|
| PostgreSQL, with a base backup and WAL | Count and then insert, behind nginx; a poller with `SKIP LOCKED`; a retry after a timeout; a deadlock |
| Redis, with a snapshot made under traffic | A coupon with a `BLPOP` worker; a lease with a Lua release; two consumers of a stream |
| memcached and PostgreSQL | A stale value put back in a cache |
| MongoDB; MariaDB | Count and then insert; the retry again. Their backups were of a stopped server. |
| None | A lost update over gRPC, behind nginx |

Each was recorded with the race and with a near miss. Six to eight delays of an HTTP request were then made live, and rerun. A mended build was tried too, and in the last count the unchanged one.

| When | Systems | Right | Inconclusive | False |
|---|---|---|---|---|
| Before any of these fixes | 4, new | 25 | 11 | 0 |
| A little later | 4, new | 28 | 3 | 1 |
| After the fixes for those | 3, new | 24 | 0 | 0 |
| At the end, recorded afresh | All 11 | 95 | 8 | 0 |

Only the first three rows are of systems that the product's authors had not seen. Together they give 77 verdicts of 92.
Nine of the first row's eleven had one cause: a write to Redis is always in flight at a snapshot of a busy store. The last row's eight are the find about memcached, in a system that had nine verdicts of nine in its first recording.

Those delays are 30 ms or more from where a race turns, and the stories' keys are cold. Four systems were then given 160 requests a second, and delays about 20 ms to each side of that point: all 16 verdicts were right.
`explain` was run on two systems. Its three causes were confirmed, and their least delays fit the programs' sleeps; they were not made live.

**One count is not in the table.** At a load of 500 only four systems could be recorded, and stalls turned the races themselves: in one the near miss had the symptom, and the race did not.
Its 39 reruns gave 22 verdicts that matched the live run, 15 `inconclusive`, and two `persists` where the live run was cured. That delay persisted in both calm live runs of each system, so those two are taken to be stalls of the live run; that is not proved.

The 73 systems that hide something from the recording were run again, on a build from before the last fixes: 17 right, 52 inconclusive, 3 false, and one that could not be set up.
Two of the three are [the open bug](bugs/N-backup-lacks-settings-and-idle-clients.md), and their reasons now state the condition. The third declares a proxy that has a rate limit.
On the last build, 71 of them ran in the time that was left: 18 right, 50 inconclusive, and the same 3 false.

## What held

| Invariant | What was tried |
|---|---|
| An opened window answers as a pulled one | Fifteen kinds of question, on two clusters with two workers each. Workers were killed at random, frozen, of another build, or had a full disk. Their files and the stored results were damaged. A recorder or an agent was frozen, and caches were damaged or deleted. A process whose memory had been changed gave the same divergence everywhere. |
| Stored plans | 53 random spans, while a host was away, came back or was lost, and recorders were emptied. `open` accepted, refused and listed gaps as `pull` did. |
| Order by slices | Two windows of over 150 s, with a pause and a cut at their seams, one of them with all tags blocked. Events were those of a build that orders a window whole, and so were the links of the second. |
| Narrow questions | Crash loops made a small window count as large. `why` and `events` matched the pulled window. |
| A silent host | With its agent frozen or its cache gone, every line that a history lacked was of a process that it listed as not searched. |
| Kept images | `state` gave the live values in any order, with images swapped or damaged, and in reruns that replaced each other's folder. |
| Kept stories | Rivals that shared only memory, a key or a counter with the story got the live verdict. Once a declaration was withdrawn, a worker's kept story and a local one both became `inconclusive`. |
| Fewer system calls | Streams with urgent data, half-closes, small buffers and vectors, and HTTP/1 and 2, while levels changed: no hang, wrong byte or wrong link. Of 9,600 answers around ten kills at the messages level, each was in the window. |
| Rosters as deltas | Each base was damaged on one recorder after another, with a lost index and a lost disk. All time stayed sealed. |
| Every instant seals | One storm of nine faults on separate networks, with 16,000 lines |

## The tests that were replaced

Nearly every hunk that removes or alters a line of a surviving test was read, from the merge of the unreleased work until the last of these redesigns, but for the older ones of `test/verdicts`. The successors in new files were mostly not read, and only the last one below was run.

| Test | Was weaker by | Now |
|---|---|---|
| `TestNoRerunGoesOnAfterAHostFallsSilent` | It was deleted, though its refusal remained. | Restored |
| `TestSheddingRecording` | It went with shedding, and was the only overload of a whole fleet on one core. | Back, as `TestAFleetThatFillsItsOneCore` |
| `TestASearchReplaysOrListsAllThatNoHostScannedAndLosesNoMessage` | It let any segment be skipped, and not only a silent host's. | It demands a silent host or a spent budget. P97 is marked as broken. |
| `TestLarkspurOnKubernetes`, and the fleet's storm | They accepted an unknown peer in a run-up, and a cut that spared traffic. | Strict again. The promises' storms still accept such a cut for a rebooted host. |
| `TestAnAuditWithNoTellingNameMustRunAgain` | A request that alone holds the story's text is no longer taken for an audit. | [Reversed on purpose](bugs/N-verdict-cures-by-outrunning-the-audit.md). The verdict is what the delay gives live. |
| `TestAVerdictHoldsWhateverAProxyHides` | A false `max_connections` is a guess, and no longer refused. | By design; it gives no verdict either way. |
| The known issues of hosts that no inventory lists | They became tests of what a window claims. | The limits remain, and P1 is still marked as broken. |
| `TestALibraryOnlyBuildOutlivesItsOwnFilter` | It dropped its demand for a hole that names the filter. That had never had any effect, since the probe also allowed any holes. | It now demands that hole. |

Two new tests failed if a command gave up on its worker, as one does when a stalled machine keeps recorders silent for 3 s. Both now wait for a run that had its worker.

## Wrong guesses

- That a rerun's images would be believed by the next rerun in the same folder. A window's cache is named by its hash.
- That deleting `shed` needed a step in the release notes. 0.7 did not have it.
- That exports from a worker differed from local ones. The order of spans is not fixed, and their ids come from the window's hash.

## Not tried

- Workers on Kubernetes, their scaling, the archive, expired time, revoked keys, and whether keys outlive a job.
- Recorders that are paused with their clocks, the Kubernetes inventory, alerts, and the peers of raw sockets. Those changes were at most read.
- Numbers in protobuf, `step`, gRPC's hooks under faults, and the rule for floods.
- Delays of a store's own messages or of gRPC calls, `--drop`, `--fail`, dumps, and TLS.
- Any fleet of over 25 processes at once, or any window of over three minutes.
