# Seals and windows, in detail

These are the thresholds and rare cases behind [windows.md](../../docs/windows.md) and [inventory.md](../../docs/inventory.md), as of 0.8.

## States

A tag from more than 5 s in the future breaks the span until its time, or for 30 s, and then until every process's next checkpoint.

A host that loses its host folder, as in a restart, breaks the span until 5 s after its agent is back, since the lost stamps may have been that far ahead.

`status` gives the latest sealed instant; there may be holes before it. Its `waiting_for` names only those who are more than 6 s behind.
Until anything is known to be sealed, `sealed_through` is in the year 1.

`--last` and `--around` wait up to 15 s unless told otherwise, since they may end now. A start before the recording began is moved up
to it.

- The latest 1,024 seals of the whole fleet are stored. Older time, and time that is sealed only for some processes, can show as open while a cluster cannot be reached.
- A multicast group's members are listed as peers only once they answer.
- An event's `time` can differ between two overlapping windows, near their ends. Two adjacent windows of only some processes may both hold an event.

## Partial windows

`--partial` waits for what is awaited, but not for a fenced host: for `--wait`, and at least until 6 s after the span's end.

`--process` also fetches the segments of other processes that a replay needs, and lists the rest as gaps that were not asked for. A silent host holds the selection back only if it
is known to have run a matching process; otherwise it is just listed. Nothing is known of the processes in a cluster that cannot be reached, so it holds back any pattern with a wildcard: add `--partial`.
Only seals of the whole fleet are stored. A span that is sealed for some processes alone can be open while a cluster that they need cannot be reached.

## Hosts

- **A machine that restarts** with its data folder ends its earlier boot as it enrols. One that restarts without that folder, or whose disk was moved to other hardware, enrols as a second machine of that name. So does one whose agent can read neither the firmware's id nor a network card's address.
  Both are awaited (`machines` in JSON), and `status` reports the clash. `hosts remove HOST` then drops only the silent one.

Leaving and removal are final. If such a host runs services all the same, their traffic with the fleet is that of an [unknown peer](../../docs/windows.md#peers), and otherwise nothing shows them.
When its agent is back, that time stays sealed, and its windows may gain what they recorded.

## Peers

An address that the client's own machine translates (DNAT) needs no declaration if the agent has `CAP_NET_ADMIN` in that machine's network namespace. The agent then asks the kernel where each connection went, and the address is
unknown only while it leads to an unknown one. Connections that open and close while the agent is down cannot be proved, so declare the range if that time must be sealed.

A host has its machine's addresses, those of its recorded processes' sockets, and any range that `hosts add` gave it. An agent that may inspect those processes also finds their network namespaces' addresses.
Give a host its pods' range: otherwise a pod is unknown if its request is accepted, or its datagram read, over 10 s after it has ended.

Name narrow ranges: a service whose host has not enrolled cannot be noticed at a named or a public address, unless its messages carry this fleet's tags.
Beyond 1,024 public or 16,384 private addresses in a host's second, ranges are listed.

## Stored plans

With `checkpoint_every` of 10 s or more, the recorders take turns to store each epoch's plan and verdict, about 20 s after it ends. They fill in the last 60 epochs, and plan one again when a host returns or is removed.
`open` reads a small part of each, and so do `windows` and `status` in a large fleet. Other time, such as the last minute, is judged from the hosts' summaries, as is any for `--process`. Workers do that if there are over 5,000.
A plan that is lost, damaged or out of date costs only time. To plan an epoch, a recorder needs about 2 MB of memory for each process in the fleet.

## Pulling

A pull works in a hidden folder beside its output, `.W.pulling`, and renames that only when it is whole, and when event numbers confirm the seal: each log ends in an exit or a promise, and no read names a write beyond the end. So one that fails or is killed leaves `W` as it
was, and the same command carries on where it stopped. If you give up, delete the hidden folder: it holds your services' memory, as a window does.
Pulling a wider span into a window that you have fetches only what is new. Any other window in `W` is replaced only if it is a rerun, or if the
recorders could give it again. One that has expired, or that `record` made, may be the only copy, and the pull is refused.
`W` may be a symbolic link. It cannot be a mount point, and can be the working folder only if that is empty.

If the fleet has workers, they order a window of over 5 million events, and the pull only copies and verifies. `--local` orders it here, which takes about three times the CPU. The window is the same either way.

`--part I/N` fetches one machine's share of the epochs, with the checkpoints that close them. It still requires the whole span to be sealed. With `--partial`, the parts merge only if they found the same gaps.
`merge` answers as a replay of the whole would. A part that diverges exits 4, and still writes its verdict. A lost checkpoint joins two epochs into one that cannot be divided, so some parts may be empty.
Those two need not be neighbours: each part's `--logs` are in order, but one part may hold lines from both before and after another's.

## Inventories

Kubernetes' word is taken 3 to 4 s late, and systemd's up to 2 s, so their seals are that much further behind.

The agent runs `systemctl show` and `journalctl` once a second. Its user must be in the group `systemd-journal`, as in [deploy/systemd](../../deploy/systemd), and systemd must log at the level `info`, which is the default.
A process is matched by its `INVOCATION_ID`. A build from before 0.8 is matched by its pid, or by a `REPRISE_PROCESS` in the unit's `Environment`, and only while systemd has the unit's latest run; build it again.
