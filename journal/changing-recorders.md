# Adding and retiring recorders

## The problem

Every node has the list of recorders in its config, and counts a majority of it. While a change spreads, some nodes count by the old list and some by the new.
If `c` is swapped for `d` in one step, a writer may be content with `a` and `c` while a reader is content with `b` and `d`, and is sure of a listing that lacks the item.

| Option | Against |
|---|---|
| Keep the list in etcd, and have nodes follow it | We trust etcd for order and not for memory. Agents would need it to start, and the config would stop being the truth. |
| Joint quorums, of the old list and the new | A second way of counting, in every call of the client, that is used once a year. |
| Give the new machine the old one's address and an empty disk | This always worked, and still does. But there are only two copies until it has caught up. |
| **One recorder comes or goes at a time** | Two steps to replace one, and a quorum of three in between. |

None of the others was built. The last is Raft's rule for single changes: majorities of two lists that differ by one always share a disk. So the counting needed no change, and
repair already fills an empty disk. What was missing was a way to know that one step is over.

## Knowing that it is over

`settle` first waits until every recorder and host reports the new list, and notes the time. After that, nothing can be saved under the old one.
It then waits until each recorder has reached the end of each other's order of arrival, retiring ones included, in a call that began after that time.

Our first plan was to compare the disks' contents. That costs as much as the disks hold, and never ends if one has swept an expired item that another has yet to.

A retiring recorder is listed, and not merely left out, for two reasons. The others need its address to finish copying. And etcd may drop only a member that is named as leaving:
a recorder with a stale config would otherwise throw out a new one that it has not heard of.

## Taking up a config

A node starts again, inside its process. It has to survive that at any instant anyway, and it saves making the list changeable under every loop that holds it.
The price is that a change in one cluster restarts the nodes of all, and that sealing lags meanwhile.

A restarting etcd member is admitted afresh, and etcd refuses it unless it names exactly the members that there are. During a change that is not the config's list, so the peer that admits it now tells it.

## Seen

`TestRecordersComeAndGoUnderLoad` replaces one recorder that is well and one that is dead, under 12 Larkspur processes, and then loses the last of the first three. In its first run, on a shared
machine with a load average of 300 to 550, the four steps settled in 12, 28, 40 and 26 s; 15 s of the third is waiting for the dead one. No request went unanswered, and all 115 s replayed exactly as one window.

Its logs showed etcd timing out on the removal of a member, and succeeding later. `settle` had not been waiting for that, and could have let the name leave the config first. It now does.

Later it was run 15 times, in two series side by side at a low CPU priority, one of them on three cores. It passed 13 times. The other two failed within the same minute, while a whole CI run had priority over them.
A fifth of their requests went unanswered, a process left the exact level in one and a host shed recording in the other, and `pull` rightly refused both spans. So the test needs its services to get CPU. No race in changing recorders was seen.
