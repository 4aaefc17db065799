# Agents and recorders, in detail

These are the thresholds and rare cases behind [storage.md](../../docs/storage.md) and [config.md](../../docs/config.md), as of 0.8.

## Clocks, rollbacks and clusters that are gone

| What happened | What follows | What to do |
|---|---|---|
| One recorder is down, and another comes back rolled back, or on a machine that has restarted | Nothing is sealed. It cannot know that it has lost no roster, so it does not vote until it has heard from both peers. A mere restart is told from these by a note in `--run-dir`, which must be in memory, and is by default under `/dev/shm/recorders-of-reprise-UID`. | Start the third. |
| A host's monotonic clock jumps, races or stands still, by over 10 s | The agent puts it right once it hears its recorders. Time that could be out of order is a hole that names the host and its clock; sealing resumes within a minute and an epoch. If most of the fleet's hosts race ahead while they are cut off, the recorders take that for a pause of their own, and follow. | Nothing. |
| An agent comes back after over 10 s, and can reach no recorder | It spools if its services' records have no gap of over 10 s. Otherwise it cannot tell that its clock has not jumped, so they fill their rings as if it were still down. | Start a recorder, or mend the link. |
| A recorder's clock, or a whole cluster's, is far from the majority's | It steps to theirs. Between two equal halves, the one whose own wall clocks agree with the other half steps. The time in which two clusters disagreed is a hole, up to the latest cut of the one that was ahead. | Correct the wall clocks. |
| All of a cluster's recorders restart while it is cut off, over 40 s after its last cut by their wall clocks | They do not guess the time. They wait until they hear a recorder that knows it, or a majority of the fleet's. | Mend the link, or take a cluster that is gone out of the config. |
| A cluster is taken out of every config | Nodes must be restarted by hand to take that change. Its hosts are no longer awaited. `pull` refuses the time that may need it, from its first host until it left the config or a run-up after its last cut, and `windows` leaves that time out. | `pull --partial` fetches the other clusters' part. To read all of it, list the cluster again in a client's config, with its recorders or its archive. |
| No recorder knows the fleet's time, some are down, and the others' wall clocks are over 5 s apart | They do not take one cluster's word. Unless most of the fleet's clocks agree, or more than a cluster has, they wait for those that are down. If those could not decide it, they take the earliest that is within 40 s after their last cut, or else wait. | Correct the wall clocks, or start the other recorders. |
| Every recorder's machine restarts, and one cluster comes up first and guesses the time | The others adopt the guess, unless their wall clocks disagree with it. Then they wait until enough are up to decide, and a guess that is outvoted is given up. Between just two clusters, the guess stands. | Correct the wall clocks, or start the other recorders. |
| All of a cluster's recorders are suspended | Agents spool. The recorders step to their hosts' time if their wall clocks show the gap, or once most of the fleet's hosts say that they kept running through it. A host that is far ahead is not answered until then, or until as many hosts have agreed with the recorders. In that case it steps back, and what it spooled is a hole. | Nothing. Expiry waits for their wall clocks to be put right. |

A new cluster's recorders must all be up together once, to found their etcd. Until one recorder knows the fleet's time or has a stored cut, a majority of all the fleet's recorders must be up too. A new host needs a majority of them, to join the roster.

## Overdue checkpoints

When a process's checkpoint is put off, the fleet keeps, and reads back, as far as its last one: the run-up of 15 minutes doubles as it ages. The limit is 16 hours for up to 4 hosts, and halves each time that the fleet doubles,
down to 15 minutes above 128 hosts. Beyond it, that process alone is [missing](../../docs/windows.md#when-a-span-is-not-sealed-as-a-whole) until it takes a checkpoint.

## The archive

A recorder deletes a summary or a chunk only after it has read that item back from the bucket and verified it. What is damaged, missing or in a cold tier is copied again first.
The recorder that copies also reads back two minutes of the recording each minute, and repairs those in the same way.
If the bucket is emptied or rolled back, what it lost no longer counts as copied, and all that the recorders still hold is copied again.
`pull`, `windows` and `status` read the archive for time that is older than `keep_for`, for whatever the recorders have lost, and in place of a cluster whose recorders do not answer.
What was sealed but not yet copied is gone with its cluster. While the archive cannot be read, time that only it could have is open: that which has expired on the recorders, that which they lost, and all time before their first host.

`reprise status` shows how far each cluster is copied, and lists the archive's **gaps**: time that had expired before the archive was in the config or before the bucket lost it, and time of which every recorder had lost something before it was copied.

## Deleting, and pins

A recorder fills its disk but for 256 MiB, or as much as `keep_size` allows. A host may store more while it holds less than four times the space that is still free. So no host is refused until
the disk is 80% full, and then the one that holds most is refused first. Its agent spools, as if the recorders were down, and goes on once older data has expired. Give a cluster's recorders

Data outlives its windows by their run-up and two epochs, 17 minutes by default, and longer while [a checkpoint is overdue](../../docs/storage.md#checkpoints). It is deleted at the latest a sixteenth of its whole stay after that, at the next sweep, which comes every 60 cuts:
with the defaults, within 77 hours. The last 17 minutes of checkpoints that a silent host shipped stay until it has caught up, left or been removed.
An agent keeps its own copy of each running binary and of each process's base checkpoint, compressed, beyond `spool_size`. So its spool can be shipped however long it waits.

A pin keeps its window's run-up, binaries and the bases of its checkpoints too. A cluster that is added later copies it.
Every host keeps a signed list of its cluster's pins, and `pin add` returns once one does. Recorders that are restored from a backup get the later pins back from there.
So after a restore or a reboot they delete nothing until their hosts have reported, unless a disk is full. Once one host has, they wait for the others for a sixteenth of the data's stay.

A pin is refused if the time has already expired on the recorders (time that another pin keeps has not), if too few of them have caught up to be sure of that, or if all pins together would keep more than `pin_limit`, counting 17 minutes on each side of each. The pins of [`reprise alerts`](../../docs/commands.md), whose names begin with `alert/`, have a limit of that size to themselves. One client may ask for 500 pins a day of each kind. While too few recorders have caught up to know every pin, `pin list` prints those that it can see, and exits 1. `windows` leaves out time that has expired and is in no archive, and `pull` says that it has expired.
Deleting cannot be undone, so it waits until two of the three recorders know that they have lost nothing. After a restart, that takes hearing from both peers.

## The audit log

A recorder logs a pull before it hands over the first chunk, a use of a payload cache before it reaches the host, a [job](../../docs/workers.md#keys-and-the-audit-log) before it reaches a worker, and faults before it spreads them. Entries never expire. They are copied to the archive, if there is one, and `audit` reads both. For them to name people, give each
[a certificate of their own](../../docs/config.md#keys), or use [the team's server](../../docs/server.md#the-audit-log-and-the-folder). Faults are refused unless their entry is on a quorum. A pull, or the clearing of faults, goes ahead with its entry on one disk,
from which the others copy it; and clearing goes ahead even with none. A full disk keeps 4 MiB for these entries, so it still serves pulls; once half is used, one entry covers all of a client's pulls for a stated time. An entry says that something was asked for, not that it succeeded.
Once a client has stated 500 purposes faster than one in 10 s, its further pulls share an entry each minute.

## Keys

`ca.crt` lists the fingerprints of `fleet.key`, `hash.key`, `data.recipient` and `data.identity`, and a node refuses to start with one that is another fleet's, or with a certificate that `ca.crt` did not issue.
An agent also exits at start if all of its cluster's recorders refuse its certificate, or answer with another authority before they have ever accepted it. Your own authority, or one that 0.1 made,
lists none: then give the recorders `data.recipient` too, and they refuse an agent that has another.

To revoke a certificate, list it in the recorders' config: `revoked: ["agent:web-17", "client:ada", "serial:5F3A9C"]`. A name revokes every certificate that has it (quote a person's if it has a space), and a serial number
(`openssl x509 -noout -serial -in FILE`) revokes one, so that its holder can be given another. Revoking `issuer.pem` revokes every host's. Running nodes take the list up within seconds.
A revoked host is silent from then on, so remove it too. A revoked recorder counts as down until you replace it; those that `reprise keys` certifies share one certificate, and cannot be revoked singly. Revoking takes back no key: a client's `data.identity` still decrypts what its holder can get from a disk or the archive.

The certificates last ten years, and the authority's own key is not kept. Stored data is checked against `ca.crt` too, whatever the dates of its certificates. So an authority may be renewed, but one that the fleet has recorded under must stay in that file, and a recorder refuses to start without it. One on an empty folder does not catch up, and `status` and `settle` say why.

## Limits

- A recorder's machine that is restored from a snapshot with its memory cannot tell that it has lost anything, unless its hypervisor offers `/dev/vmclock0` and the recorder's user may read that (a udev rule can allow it; the recorder warns if it may not). Otherwise, empty its `--run-dir` and restart the recorder before it is reconnected.
- If every recorder of the fleet is restored or emptied, repeat the `pin remove` commands that they have missed. Hosts keep their own faults and modes; give again each mode for which `reprise mode` names a host that lacks it. A recorder that starts while another cluster is down puts off deletion, for up to a sixteenth of the data's stay, in case that cluster has a pin that it lacks.
- A cluster whose recorders have all come back empty has only the archive for its past. Without one, the other clusters still remember its hosts, so that time is partial or open, and is refused. They look every 10 s, and do not know of a host that joined later than that. Each agent also remembers its cluster's active, fenced and expected hosts, and the first to return has them all awaited. It does so too for recorders that were all restored from a backup, and the time since such a host joined is then partial until the host accounts for it. Hosts that died with the recorders need `reprise hosts remove`.
- A host that is broken into can lie about its own processes, under any names. Until it is revoked it can also take its share of the recorders' disks, which is 80% of what the others leave.
- A majority of the hosts that have called in the last minute can set the fleet's time ahead, by saying that the recorders were paused. Nothing expires sooner by it.
- A host's share counts only what a recorder's index knows to be that host's. A crash forgets up to 64 MB of that, and an index that is rebuilt after damage forgets all.
- Every cut sends the whole roster to each recorder, at about 250 bytes a host, and only what has changed is stored. Hosts that have left stay in it, as do earlier boots. From 256 KiB it drops those that no kept or pinned time needs.
