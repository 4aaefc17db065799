# The whole fleet, and a thousand hosts

Nothing above 1,200 lightly loaded processes had been recorded, and nothing above 120 on real machines. [The results](full-scale-0.1.md) are a page of their own;
this one says what broke on the way. Unless it says otherwise, a figure is from virtual machines of 8 cores in three sites, 40 to 90 ms apart each way.

## Finding it cheaply

Three machines ran 342 processes at full density first. That cost a few core-hours, and settled the plan.

| It showed | So |
|---|---|
| 114 processes take 2 to 4 cores, tunnels included, and the noisiest machine lost a fifth of its time to neighbours | 133 processes to a machine, which leaves half of it idle |
| A recorder stored 670 MB in three minutes, or about 34 GB for the real run, on disks with 24 free | see below |
| `status` took 3 to 5 s, at a seventh of the size | listing was redesigned |

**Spreading a cluster over more recorders was planned, and not built.** It would have needed placement, repair and retention by shard, and a listing that is complete
over all of them. Most of the bytes were checkpoints, and once those were tidied and layered the fullest recorder held 16 GB, and used a quarter of a core.
A site that does outgrow three disks can be configured as two clusters, which already have all of that.

## Finding the seal

Whoever asks judges ([cut.md](cut.md)), so the lag that an engineer sees is the manifests' lag, about 1.7 s, plus the time that `status` takes. It listed
160 s of summaries, whole, from all three recorders of each cluster, a page at a time, and then parsed and judged them on one core.

| Option | |
|---|---|
| Recorders judge all the time | Each would pull every cluster's summaries over the long links, for ever |
| Each manifest says that its hosts were "clean", and `status` believes that | A second definition of sealed, which could disagree with the first; and no help during an incident, when something is never clean |
| **The same judge, fed faster** | Chosen |

- One recorder sends the summaries, and the others only the names of theirs. Whatever the sender lacks is asked of one that has it.
- Time is listed in slices, sixteen at once, each checked and parsed as it comes.
- A state needs evidence only back to the last checkpoints, 36 s on average. A window still reads two epochs. The verdict already said when it wanted more, so a wrong guess costs only time.
- The judge checks segments on all cores: a minute of 2,400 processes went from 0.62 s to 0.18 s (`BenchmarkJudge`, on a busy machine of 32 cores).

At 2,400 processes `status` then took about 3 s, no more than it had at 342. A pull of one part still judges the whole span, so that all parts agree on what the
window is. For 20 minutes that is 11 GB of memory, and takes the pull from 31 s, in a window of four minutes, to 61. It grew with the span, and an hour would not have fitted in 32 GB. Summaries are [now read a page at a time](bugs/K26-pull-holds-every-summary.md).

A cluster that fell silent in mid-listing was waited for for 20 s. Calls have to be patient, since they may be large; so a small call now runs beside them, and
the cluster is given up on when that and they have all been silent for 4 s.

## A thousand hosts

The guess was that summaries, manifests and the roster would need redesigning. None did. What failed was everything in which each host speaks to every other.

| With 1,008 hosts and 2,400 processes | Agents, cores a machine | A recorder's memory | Seal lag |
|---|---|---|---|
| At first, at full load | 3.7, with the machine saturated | 5 GB | nothing sealed |
| Each agent posts only its own listeners, and a restart changes no notice | 2.9, nearly saturated | not noted | 10 to 27 s |
| Hosts do not hear each other's receipts, nor list an unchanged folder; **at 0.3 of the load** | 1.9 | 2.6 GB | a median of 7.8 s, and 12.1 at most |
| A slow sender of a listing is passed over, and a gap is filled from one recorder and not three; twice | 1.6 | 1 GB | 4.9 and 5.0 s; 11.2 and 10.1 at most |
| The same, with 8 cores for each three recorders, and not 6; twice | 1.5 | 0.35 GB | 4.4 and 4.3 s; 5.7 and 5.8 at most |

- Hosts that share a machine share a folder of listeners, and each agent had posted all of them: 134,000 entries for every agent to parse.
- Each injected fault drew a receipt from each host, and each receipt woke every host's watch. Only the command that is waiting reads them.
- A notice is repeated each minute, which woke everyone 17 times a second. One that says nothing new now waits for the end of a watch.
- When every agent begins by storing the same binary, 100 of them took a recorder to 622 MB. Large calls now wait their turn, in their senders' memory.

### At full load

Those last runs had 0.3 of the load. We expected the whole of it to need only more machines. On 24 it did not, and a profile showed why: two fifths of the agents' CPU went on
the folder of listeners. Every ten seconds each agent opened all 2,400 entries, twice. And since they had all begun together, the 42 on a machine did so at the same moment.
Now an agent reads them once, at a random time between ten and twenty seconds after the last.

| 1,008 hosts on 24 machines, 70 s | Agents, cores | Seal lag at most, s | Unanswered, of 801,000 |
|---|---|---|---|
| `baseline` | 103 | 40 | 318,084 |
| Before, twice | 44, 41 | 17.0, 15.4 | 27,556, 5,869 |
| After (771cfbe), once | 36 | 7.3 | 44 |

That last run began half an epoch out of step with the two before it, so some of the gain may be luck. The published runs have 36 machines, for slack, and each spans two rounds of checkpoints.

**Few hosts turned out harder than many.** With 18, the lag rose to 20 and 23 s after the two rounds of checkpoints, and fell at once each time. An agent stores its images one at a time, and the seal waits for
them; the likely cause is 133 of them on the machine that had four cores stolen. With 22 or 50 processes an agent it did not happen. We did not profile it, nor try storing two at once.

Every agent still keeps a file for every listener of the fleet, and the manifest that each cluster publishes each second lists every host. Both are small at 1,000, and
would be the next to go at 10,000.

A thousand agents do not fit on one ordinary machine. On 8 cores and 32 GB, 300 ran it out of memory, since each host has its own copy of the binary besides its agent, and 1,000 never all started.

## Where the misses are

These are of the second full run, at 3167ad9. Shares of CPU are by `perf`, over the whole machine.

**Stored bytes, 33.2 GB for 30.** Half is payloads, and `ap`, whose customers speak TLS, stores 1.7 times what each other site does. A checkpoint takes 205 kB, where a calm fleet of 150 took 137;
that counts the bases of 2,870 lives. We recompressed a window of 120 processes and three minutes, on a busy machine, to see what a change of level alone would buy:

| zstd's level | Fastest, as it is | Default | Better | Best |
|---|---|---|---|---|
| Payloads, MB | 110.7 | 109.8 | 108.2 | 107.8 |
| Checkpoints, MB | 48.0 | 46.1 | 45.2 | 43.4 |
| Time to compress, s | 2.9 | 4.7 | 7.8 | 26 |

Even the last would save only 1.4 GB of the 3.2, by extrapolation, so nothing was changed. What would do it is [epochs of two minutes](checkpoint-storage.md#how-often), which lengthen every wait, or
[keeping what TLS carries in plain](payloads.md). Checkpoints spread over 1 s and not 3 might save 2 GB, but would crowd a host's stalls together. None of these was tried at this size.

**`pull`, 74 to 86% of the link.** For its first 40 s or so it lists and judges 2.9 million reports and fetches nothing; then the link is full. Its machine was half idle. Of its own CPU, a quarter
is writing packs, a sixth decrypting, a seventh receiving and a tenth the collector. Fetching while it judges would hide those seconds, at the price of chunks fetched for a span that is then refused. That was not built.

**`check`, 147 to 220 s on 8 cores.** It keeps them busy, at 270 to 390 ns an event: 44% decoding records, 20% matching reads to writes, and 9% unpacking each image to see its header. From the first run's parts we had
extrapolated 33 s on 32 cores. Four real machines took 56 to 61, since the slowest decides, and it was up to 1.7 times as slow as the quickest.

**`why`, up to 3.6 s.** The first 30 pairs were all under a second, and we nearly wrote that down as met. Two more sets were not. The host stole 1, 6 and 36% of the machine during the three, and a quarter or more of the window
is never in memory. The benchmark does not say which pairs were slow, and that window is gone. So we profiled 30 pairs in a smaller one: 1,200 processes for four minutes at a tenth of the load, on a quiet machine of 8 cores.
A third of the CPU is reading the segments' tables, a third decoding records, and an eighth the collector; it keeps four cores busy. We had guessed that pairs which are far apart are the slow ones, and they were not: 14 to 86 ms
at three minutes and more, against 19 to 77 within three seconds. With the page cache emptied first, all took about 1.6 times as long. So at full size we suspect the stolen cores and the cold disk, and have not shown it. [The designs](queries.md#why) are with the other queries.

**Replay, and all that waits for one.** The services' own code is 65%, the kernel on their side 9%, the replayer 14% and the kernel on its side 7%: [no schedule meets that row](replay-speed.md). In `history` the replayer and its kernel take 34%,
since it searches every payload and keeps each process's inputs. For the story that needed two epochs, `--quick` was no quicker. A [rerun](rerun-speed.md) is about 230 s and 5 more for each second of run-up, and its `diff` 150 to 170.

**Stalls.** The machines lost 13% of their time to other tenants, and the stalls differ a hundredfold among them: from 77 long slices on one to 8,541 on another. We cannot tell our part of that from theirs.

**Holding 33.5 GB on a machine with 24 of disk.** btrfs over three loop devices, two on disks and one in memory, fills the largest first. It wrote at 1.6 GB/s or more, so it was not what `pull` waited for. `pull`, `check` and `why`
needed no change to fit: 13 GB, and 3.5.

## What else it showed

- **An epoch of 2,400 processes only just fits in 32 GB.** In the trial, the epoch with the cut took 29.8 GB to replay, within 4% of where a replay is stopped, and `history` was
  stopped. The replayer held 3.5 GB of that. With a smaller cache of logs, the real run's worst was 27.3 GB. The rest is the services' own heaps, swollen by the cut.
  In the second run that epoch replayed in 27 GB again, and a `history` that fell in it was stopped for memory half way through. It said so, but had not refused up front.
- **One missing image joins two epochs**, which then cannot be replayed apart. Each full run had 50,000 chances at that, and all 21 epochs stood alone.
- **A connection can miss its tags when its server restarts.** A rerun found one: a caller had reached a redeployed desk at its own port, and not its companion, so the desk was an outside peer to it from then on.
  The likely cause is a dial that was refused at the companion just before the desk opened both. That replays exactly, but a rerun cannot answer for that desk. Such a dial now gets a second try.
- **The usual load gives 72.6 deliveries a second in each process, and not 75**, since replies to customers are delivered to nobody who is recorded. The real run used 7% more, so that 180,000 would be met by either count.
