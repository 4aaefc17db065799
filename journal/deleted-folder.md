# A host folder that is deleted under its services

## The problem

A host promises that it ran no process but those that it reports, and the agent learns of processes by listing their rings. The outside check deleted a host folder
while a service that had just started lived on. The service went on writing to its unlinked ring, and on talking to others; the next agent found an empty folder, said that
its past was lost, and promised the future. Four seconds were sealed without that service, and `check` passed. We had taken a lost folder to mean a restarted machine.

## Options

Only the last was built, and it was [later changed](#claims-without-proclocks).

| Option | Against it |
|---|---|
| The seal refuses a read from a process that no host reports | A process that talks only to the outside is still left out. |
| The shim notices that its ring has no name, and leaves a marker | Either a system call for each event, or a time in which it has not yet noticed. It must also write in a folder that someone is deleting. |
| The agent looks for deleted rings in `/proc/*/maps` | It may not read those of other users, nor see other pods. |
| **Each process holds a lock that names its host, and the agent reads `/proc/locks`** | A read took 30 to 40 ms at a load of 60 on 32 cores, and the list is not a snapshot. |

The lock is one that belongs to an open file, since the kernel lists that sort in every namespace. Its range begins at a hash of the fleet's secret and the host's name, and its length
holds the pid and half of the process's id. A lock with no ring is an orphan. While one lives, the host's summaries still carry everyone else's events, but promise nothing and name it,
so the time is broken and not merely open. The list is read when an agent starts, and then only while there is an orphan; an empty answer is believed the third time.
An agent that sees its own page go stops, since rings that it never saw may have gone too.

## Claims without `/proc/locks`

That lock was on the ring, and the page gave its range, so a service that could use neither left no trace. The list was also too slow to read at every flush.

Now the lock is on an eventfd. All eventfds of a machine share one inode, so any process can take it and the agent can find it with `F_OFD_GETLK`, in microseconds, with no rights on files and no `/proc`.
A process that is not recorded derives the range from the folder's path and from its inode, so fleets that share a machine do not see each other's. The agent looks at every flush, and for unrecorded processes every 100 ms;
one that could leave neither a ring nor a note waits for that look before it runs. An agent does not start on a kernel where such locks do not work. `internal/shim/abi/claim.go` has the layout.

A host that joins late reads from the claims when each unrecorded process began ([S4](bugs/S4-host-that-never-joined.md)).

## What is not caught

A claim ends with its process. One with no ring also [leaves a note](bugs/N-unrecorded-while-the-agent-is-down.md); it is missed only if it cannot do that either, and its whole life falls while the agent is down. So is one whose ring alone is deleted, by its own user or root, if it ends before the agent has seen either.
