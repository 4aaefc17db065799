# What a full disk does

## The problem

0.5 had two settings for a disk that cannot hold `keep_for`, and both were off. With neither, one host could fill the disk, and every host was then refused.
With `keep_size`, confirmed windows were deleted early, even if the archive lacked them, and one host could make that happen to everyone's.
`--host-quota` needed a size that nobody knew. The argument for having no default was that a window needs every host. With a verdict for each process, it does not.

## The options

| Option | Against |
|---|---|
| Delete the oldest data | It was confirmed as kept for `keep_for`. |
| Delete the largest host's oldest data | The same, for that host and for those that need its payloads. |
| An equal share for each host | Hosts differ a hundredfold, so most of the disk would stay empty. |
| Past 80%, divide the rest equally | It must remember what each held at that moment, across restarts and on each recorder, and say what a new host gets. |
| **A host may store while it holds less than four times the free space** | A cluster with one host uses only 80%. |

Only the last was built. It is the dynamic threshold that switches use for a shared buffer, and needs no state but each host's total. A host holds no more than the disk does, so none is
refused below 80%. N equal hosts stop together at 4N/(4N+1) of the disk: 98.5% for 16. One that floods beside others that hold half stops at 40%, and leaves them 10%.
It refuses by what is held and not by the rate, so an honest host that holds more than a new flooder is refused before it.

`keep_size` stays, as the size of the disk for this rule, since recorders may share a disk with something else.

Copies between recorders are not refused, since they may be the second or third of confirmed data. So a recorder with a larger disk than its peers can fill theirs.

The agent's allocator uses the same rule for the users of a host ([the bug](bugs/N-allocator-serves-any-request.md)).

## Waiting for the archive

We first meant to date each summary that the archive lacks by its arrival. After a long outage of the bucket, that would keep everything for a second `keep_for`, just when the disk is fullest.
A set of the summaries that are not copied grows with the outage. What was built is one time for each host, since a host ships and is copied in order.

A host that dies between shipping a backlog and its next promise leaves summaries that no manifest vouches for, and that are never copied. They hold deletion back for one `keep_for` after they arrived, and no longer.

## What is left

- A refused host is seen in its agent's problem in `status`, and in the metrics. Only recorders' tests fill a disk; no whole fleet has been run through a refusal and back.
- A host's total is only in the index. Data from before 0.6, and what is indexed again after a crash or damage, counts for nobody until it expires.
- A pin that fails because the second read was unsure stays stored and unconfirmed. It keeps its data, but `pull` does not count it until it is added again.
