# Deleting only what is proved to be elsewhere

## The problem

Five known issues lost data, and each was a deletion on the strength of something other than a verified copy.

| Issue | What was given up | On the strength of |
|---|---|---|
| [O3](bugs/O3-scrub-skips-pinned-time.md) | A recorder's copy | A mark, which shows only that the object was once written |
| [QO1](bugs/QO1-restored-cluster-forgets-a-pin.md) | A pinned window | A backup's list of pins |
| [QC6](bugs/QC6-binary-expires-under-a-spool.md) | A host's copy of a binary | The recorders' having had it once |
| [O4](bugs/O4-suspended-recorders.md) | A host's spool and rings | The time of recorders that had been paused |
| [O60](bugs/O60-clone-or-split-withdraws-a-seal.md) | A seal | A second account of its time |

## The archive is read back

| Option | Verdict |
|---|---|
| Scrub faster | It narrows the race and does not end it. |
| Verify a stretch of time once, and then move the horizon over it | One read serves all three recorders. But an item is deleted up to five hours after the horizon passes it, and a pinned one months after. Not built. |
| **Each recorder verifies the items of a pack as it drops that pack** | Chosen. The archive is read three times, by ranges of packs, within its region. A sweep reads each location once. |

A summary is verified with every chunk that it names, through its own minute's index, since that is how a pull finds them. A chunk whose summaries have gone is sought in the index of the last time that needed it. If it is not there it is copied again, which at worst wastes an object.

An object in a cold tier cannot be verified, so it too is copied again. For a reader it is neither absent nor worth asking for again: a pull used to make 1,400 requests in 16 s. A cold *index* first made its chunks look destroyed, since errors of the index were dropped.

## Pins

The plan was to make each pin a copy in the archive or a folder, and to delete pins from the recorders. Two things stood in the way. Fleets of 0.7 have pins and no archive, and `pin add` takes time that is still to come, which no command can copy as it runs.

| Where a pin lives | Verdict |
|---|---|
| A folder on the machine that runs `pin add` | 33 GB at full size, on a laptop, where nobody else's `pull` finds it. `pull` already makes that copy. |
| A copy on another cluster's recorders | It does nothing for a fleet of one cluster, or one that is restored as a whole, and it moves data between regions. |
| The archive, and refuse pins without one | With an archive every window is kept already. Without one it takes pins away. |
| **The data stays on the recorders, and every host keeps a signed ledger of the pins** | Chosen. A restore that forgets a pin has the data, or has lost it whatever the pin said. What it lacks is a few hundred bytes, and hosts are outside the backup. |

A host replaces its ledger only through a call in which the recorder first adopts what it has missed. Posting the ledger on the board was the first design; a restored recorder's older one would then have overwritten the only witness.

A recorder that cannot show that it merely restarted moves no horizon until every host has reported the present ledger. A dead host would stop deletion for ever, so once one has answered the rest get a sixteenth of the stay. A pin is thus lost only if every host that answers in that time was also away from the pin's making until the restore, or if the restored disk is full before any host reports.
A pin that was *removed* after the backup comes back, which costs only space.

**`pin list`** went by the pin's item and by stored seals, so it called a rebuilt cluster's pin held if its time had been partial or still to come. It now judges the pin's past as `windows` does. A host that has not accounted for that time keeps its cluster out of the held ones, since a host that never shipped cannot be told from a restore that lost what it shipped.
The price is that a listing judges each pin's unsealed time again.

## Spools

A binary or a base is shipped once, and summaries name it for hours. The recorders cannot keep it for a host that an operator has removed, so the host must.

| Option | Verdict |
|---|---|
| Store the binaries afresh once shipping stalls | The summaries from before the stall was noticed name the old chunks, and the collector has no bytes of a base. |
| Keep any pack that has a needed chunk | One piece would hold 8 MiB of logs, and a binary would hold it for weeks. |
| Keep what the last few summaries named | A guess: a process whose checkpoint is overdue names its base hours later. |
| **The collector says what it may name again. A pack's needed chunks move to a second folder as it is deleted** | Chosen. A kept pack is compacted once half of it is dead. |

The second folder does not count towards `spool_size`, or a host with large heaps could fill its spool with what it can never ship. It costs each base one more write, and a sync for each pack that had something needed.
It also mends recorders that were restored from a backup: the next checkpoint used to be reported lost, and the collector replaced.

## Paused recorders

| Option | Verdict |
|---|---|
| Set the spool aside instead of dropping it | That was the plan. But the stamps of those logs are then given to other events, the services have dropped their rings too, and no command could open what was kept. The time would still be a hole. |
| The host waits for NTP to correct the recorders | It may never, and a host whose clock did jump must be sealed again within a minute. |
| Follow a majority of hosts | Hosts on one hypervisor jump together. |
| **Follow a majority of hosts that kept running** | Chosen. A jump takes one turn of the clock's loop, and an hour takes 36,000. |

A clock that races while its host is cut off also keeps running. The first version told that from a pause by its suddenness: the recorder had to hear the host within 5 s of resuming, and within a sixth of the pause.
The limit was 3 s at first, and two seeds of four lost their spools. Any limit is a loss that waits for a slow network.

The mistake was that the old time won by default. Only one of the two errors loses data, so it is the one that needs evidence.

| A host is far ahead | The recorder |
|---|---|
| For the first 6 s | Does not answer it. The host goes on spooling. |
| As many hosts have agreed with the recorders since, as have run ahead or are silent | Answers it. The host steps back. |
| More have run ahead than agree or are silent, and most recorders are heard | Steps forward. |
| Neither | Goes on waiting. A host that is silent for a minute has no vote. |

- **Agreement is an echo.** Each call repeats the recorder's last answer. A call that sat in a socket during the pause agrees with the old time too, but its echo is from before.
- **The count is the fleet's.** A cluster's only host is a majority there, and the simulation has it race. Recorders add up each other's tallies, so that a cluster with no hosts steps with the rest; otherwise it would outvote them 16 s later, and the spools would be lost after all.
- **A peer's tally is dated by its own clock,** since it may have resumed later, with hosts that still seem to agree.
- **A jump has no vote.** An agent says how much its clock has skipped since a recorder last *agreed* with it. Counting from the last answer would have let a host that jumped look steady in its next call. A new agent starts from its last promise.
- **Recorders that stepped back themselves** see an echo that is ahead of them, and do not follow their hosts to the time that they gave up.
- **Another group of recorders** follows its own hosts, and then speaks to the main group as one host.

It costs a host whose clock is wrong 6 s more before it is put right. And a majority of hosts that race while they are cut off, such as a fleet's only host, now moves the fleet's time ahead, which loses nothing. The sweeper goes by the earlier of the fleet's time and its own wall clock, so hosts that lie delete nothing.
The seeded test has 24 pauses of 11 s to 3 minutes, staggered by up to 3 s, after which each host is out of reach for up to 3 minutes more. [What is left](bugs/O4-suspended-recorders.md) needs half of the hosts to be paused too.

The logs of a host that steps back are a hole. They were dropped at first, and are [now set aside](bugs/O4-suspended-recorders.md), since its clock may have been the right one.

## Copies of a machine

| Option | Verdict |
|---|---|
| Chain the summaries by hash, and store each chain's head in the seal | That was the plan. A reader must walk from the head back to its window, through hours of summaries, and the seal grows by 32 bytes a host. It would also keep a seal that is false, if the copy ran *during* the sealed time. |
| Stamp each summary as it is shipped, and let the first win | A summary that is sent again gets another id, so every retry is stored. |
| **The agent asks, before each batch, how far its incarnation is vouched for** | Chosen. A quorum's answer includes whatever a seal rests on. It costs one small call to each recorder at each cut, and readers do not change. |

The agent compares that with a note in the host folder, which is copied just when the machine's memory is. The data folder would not do: one that is restored by itself would make a sound machine a copy. Taking a sound machine for a copy is the worse mistake, so a note that cannot be written is removed, and one is trusted only if its agent made the spool's last summary. With no note, the first 5 s are not checked.
After a reboot the note is gone, and the spool's own promises decide.

The copy says when it was first running: the time of its first summary that the recorders lack, plus what its clock has lost. Seals from then on *are* withdrawn. For a rollback there are none. For a clone that ran beside the original while it was cut off, they were false, since a machine ran that no window has.
Two copies that keep pace can both ask before either has shipped. The publisher's older check finds those, and withdraws the seals from that summary on, when both were running.

## The test

`test/deletion` runs a real agent and real recorders in virtual time. Each seed restores the recorders, rolls the host back and pauses the recorders. With an archive it also damages objects, and removes a host that has a spool. After each fault everything expires. As each pack is deleted, every span that is pinned or archived is pulled, and must have the chunks that it first had.

Each fix was taken out in turn, and the four seeds of CI were run.

| Without | Seeds that fail | How |
|---|---|---|
| The reading back | both with an archive | A span is open as its pack is deleted |
| The adoption of a ledger | both without | A pinned span has expired |
| The wait for witnesses | both without | The same |
| The kept chunks | both with an archive | A checkpoint is lost |
| The check for a copy | all | The copy's time is sealed |
| The vote on a pause | all | The pause is a hole |

The first version caught neither the third nor the fourth. Its agent came back before the first sweep, and its binary was still in the spool's last pack, or kept by an earlier pin.

The ledger was first guarded by a mutex that was held across calls. That stops virtual time, and hung the simulation; it is now a channel.

## Alerts

With one `pin_limit` for all, 80 alerts filled it, and an engineer's `pin add` was then refused.

| Option | Verdict |
|---|---|
| Alerts may take half of the limit | It halves what 0.7 gave engineers as soon as alerts are turned on. |
| An engineer's pin removes alerts' pins | A recorder would have to remove pins on a quorum while it judges one. |
| **A limit for each kind** | Chosen. Pins may keep twice as much. The receiver works out the cost as the recorders do, and removes its oldest pin first. |

Prometheus sends as `startsAt` the time of firing, and never the rule's `for`. Following an alert's `generatorURL` would let a sender choose what the receiver connects to. So the length comes from an annotation, and is otherwise taken to be an hour. Such an alert costs 114 minutes of the limit, and one with `for: 5m` costs 59.
