# Who tells the operator, and what a container changes

## Seal lag is nobody's metric

The figure that an operator most needs is whether the fleet is sealed. That is a judgement over every cluster's evidence, and no node makes it in the course of its work.

| Option | Against |
|---|---|
| Each recorder judges | Nine nodes would each read every summary across the long links, for ever, and a slow cluster would load the others. |
| Infer it from each host's lag | Cheap, but blind to a hole, which is the thing that matters. |
| **A separate `monitor`, which asks what `status` asks** | One more thing to run. |

We chose the last, since its answer cannot differ from the one that the engineer will get. That showed that a client could not start without the key that decrypts
every secret in the fleet. It now can, and is told which key it lacks only if it tries to read a chunk. If the monitor dies, an alert on its absence fires.

Nodes work their figures out at the scrape, from what they already hold. Holes are counted by the agent too, but a counter whose label first appears at 1 has no
increase, so the alert is on the monitor's count of recent ones.

## A neighbour's 127.0.0.1

Writing the DaemonSet showed a hazard that no test had. A host's listeners are named by address, and pods that share a host folder do not share addresses.
A datagram for one pod's own sidecar would have been tagged because another pod listens on that port, and a stranger would have seen the tag.

Naming entries by namespace, and having agents spread pods' addresses, would keep causality on a pod network; but most traffic there goes to a service's virtual
address, which no directory knows. So for now a process that is not in its agent's network namespace has only outside peers. That is safe, and costly, and the runbook says so.
Tags across a pod network are unsolved.
