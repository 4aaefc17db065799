# A seal is of an inventory

## The problem

Up to 0.7 a seal claimed that no unrecorded service had run, and the evidence was that no detector had found one. Nine known issues were left, each a way past the detectors:
a deleted ring, a successor with no environment, a flooded socket, a user with no rights, a life that fell while the agent was down. Each earlier fix had added a detector, with counterexamples of its own.
A stock binary that was deployed by mistake was not even a known issue, since it changes nothing that an agent can see.

The witness has to be outside both the service and the recorders. The platform that started the service is one.

## The design

Each summary has a statement (`format.Statement`): the inventory's name, the time that it covers, and the lives of that time which had no recorded process. `host/inventory` makes it, and `seal/inventory.go` keeps promised time open until a statement covers it.

| Question | Options | Chosen, and why |
|---|---|---|
| What does the platform list? | Names; lives | Lives. With names, the empty place after a crash looks like a missing service. |
| Who matches them? | The seal, from stored lists; the agent | The agent. Identities such as a pod's folder exist only on the host, and a statement with nothing to report is under 20 bytes, reasoned from its layout. |
| What if the platform is late? | Hold back the host's promise; a separate chain of statements | A chain. A held promise needs no change to the seal, but an API server's outage would then make every process of every host missing from partial windows, and fence the hosts. The cost is that a reader must look at later summaries, as it already does for images. |
| How is a process matched? | Pid; cgroup; an id in the ring; place and time | systemd's `INVOCATION_ID` is copied to the ring, since a process that died while the agent was down has no cgroup to read. `up` knows the pid. A container does not know its own id, so there the pod's private folder gives the place, and each process goes to the one life that is nearest its birth. |
| How does systemd tell of the past? | `systemctl show`; a hook in each unit; the journal | `show` and the journal. `show` has only the latest run of a loaded unit, and a hook is absent from just the unit that was set up wrongly. |
| How does `up`? | A heartbeat; a file that is written before each start | The file. It is complete whenever it is read, so a stalled supervisor delays nothing. |
| When has a recorded process ended? | Its exit's stamp; when the agent found it dead | The latter. A killed process's exit is stamped at the agent's last flush, so after a minute with no agent the rest of an idle life would look unrecorded. |

A life may be a script, and a script's migration step cannot be told from a stock service. So 30 s before a process and 10 s after the last are allowed, and each window names those times. [No design avoids that](bugs/N-life-runs-unrecorded-in-sealed-time.md).
The first version allowed them silently. A review then had a stock build serve 72 requests in a loop of 1.3 s lives, and another run for 15 s between two recorded ones, both in sealed time and named nowhere.
`up` now also looks at what program a new life runs, so the first of those is refused there.

That review also found that "unable to replay" went by name. An exact build that replaced a cgo one within a flush inherited the excuse for life. It now goes by process id.

A generated history then showed that, while the platform was late, the next life's process was matched to an unrecorded life that still seemed to run, in 9 histories of 400. A process now waits for a listing that is later than its birth.

A build at the messages level is listed as unable to replay with no word from the operator. The alternative was that one cgo service keeps the whole fleet partial until someone finds the setting.

## The census

A host's inventory cannot speak for a host that the roster lacks. The Kubernetes controller declared such nodes, but time was sealed while it was away, or before it had noticed a restore.
It now also posts a census each second: the time through which it has compared the labelled pods with the roster, and the lives that ran before their nodes were awaited. No agent states time beyond that.

| How it reaches the seal | Why not, or why |
|---|---|
| A time in the roster | Each change stores the whole roster, so this would double its cost. |
| Agents ask the controller | It keeps no connection open, so a thousand nodes would cost a thousand handshakes a second. |
| A ConfigMap that agents watch | A write a second, sent to every node by the API server. |
| A notice on the board | Chosen. Agents already watch it, and it is in memory. Their statements are what is stored. |

## Doubt is named, and only proof breaks time

Seven bugs had one of two forms. The platform's silence was taken to clear time (SG1, SG2, SL1, SL3, SC11), or its rounded and partial record was taken to prove an unrecorded run (SC9, SC12).
A source can now list a *doubtful* life. The ledger subtracts the recorded processes of that service, and the rest goes in the statement's `Allowed`, so no format changed.

| Option for time that the platform does not account for | Why not, or why |
|---|---|
| Ask the kernel | The DaemonSet has no `hostPID` and no cgroup mount, and nothing is left of an agent's absence. |
| Keep it open until the status comes | An image pull or a crash loop takes minutes, and would hold up the whole fleet. |
| Correct a statement later | No reader could find the correction. |
| Seal it, and name the service | Chosen. A pod with a hook or a sidecar now has its start named in windows, though it was recorded from its first instant. |

An open watch is no evidence either, since an API server keeps it open without its etcd. The controller now makes a consistent read every 2 s, which is under the 3 s that it waited anyway. An agent does so only where there is no census.
After any failure a mirror waits 12 s, since a kubelet sends a refused status again after 10.

**What the model kubelet found.** The first fix of SC12 only waited for the listing to pass a process's birth. `TestEachUnrecordedRunIsMissingOrNamedAndNoRecordedOneBreaksTime` rounds times, shows two runs and drops reports, and with that and the rule for ties it still broke wholly recorded time in 6 of 150 histories.
Each had an outage. A run whose end was never reported was given the time of the next listing as its end, overlapped its successors, and took one of their processes. Such an end is now cut at the next run's start. None of 4,000 histories failed after that.

**A wrong guess.** Runs were first ordered by their counts of restarts. A status with no count, as in an older test, then put them out of order, and a kubelet can reset the count. They go by their starts.

## What was deleted, and what was kept

Deleted: the strays' locks, datagrams and hooks in package `net`, the notes in `/dev/shm`, and the notes that a recorded process left for others. With them went the agent's abstract socket, which any user could flood or make linger, and a look for locks on the path of each untagged read.
The price is that a service which no inventory lists, and whose own folder has no agent, is no longer noticed when it calls a recorded one on the same machine.

| Kept | Why |
|---|---|
| The claim lock, and the note in the host folder | They can only refuse, and under `self` they are how a service announces that it cannot record. |
| The farewell | Without it no scale-down is ever sealed ([O7](bugs/O7-service-on-a-host-that-has-left.md)). It now also needs the inventory to say that nothing runs or is about to. |
| The agents' memory of the roster | Under `self` and systemd no platform lists the hosts, so after a restore it is the only witness of a newer one. |

## Removing a host

`hosts remove` could remove a host whose agent had come back during its 5 s wait, because only health reports counted, and the first came 2 s after the start. An agent now reports before it is ready, and the recorder looks again, at its reports and at the roster's joins, as it decides.

## Tests

`TestSealedTimeHasEveryListedLife` in `test/simulation` runs real agents and recorders under platforms that lag and fall silent. In its first 32 seeds, 71 lives left no trace, 79 processes and 84 agents were killed, and 227 windows were verified. Three planted bugs, one of which is to ignore the inventory as 0.7 did, are each caught within four seeds.
`TestEveryUnrecordedLifeIsMissingAndNoOther` checks matching by place and time on 400 generated histories. `TestALifeThatLeavesNoTraceIsMissingByName` and `TestSystemdsUnitsAreRecordedOrMissingByName` in `test/fleet` use `up` and a real systemd 252.

## What is left

- **Only Kubernetes knows a cluster's hosts.** Under systemd and `self`, time is sealed without a host that has not enrolled or been added. A window names its hosts, and the times for which each was not on the roster, so it says nothing false.
- **Kubernetes forgets** after some minutes. An agent [resumes its watch](bugs/N-kubernetes-forgets-a-life.md), and names the time that it could not.
- **One lag is assumed.** A kubelet that reports a container over 3 s late, with no hook, later container or outage to explain it, may find its first moments sealed.
- journald's own `MaxLevelStore` and rate limits are not read.
- The cost of running `systemctl` and `journalctl` each second was not measured.
