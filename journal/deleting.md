# Deleting only what is proved to be elsewhere

## The problem

Five known issues lost data, and each was a deletion on the strength of something other than a verified copy.

| Issue | What was given up | On the strength of |
|---|---|---|
| [O3](bugs/O3-scrub-skips-pinned-time.md) | A recorder's copy | A mark, which shows only that the object was once written |

## The archive is read back

| Option | Verdict |
|---|---|
| Scrub faster | It narrows the race and does not end it. |
| Verify a stretch of time once, and then move the horizon over it | One read serves all three recorders. But an item is deleted up to five hours after the horizon passes it, and a pinned one months after. Not built. |
| **Each recorder verifies the items of a pack as it drops that pack** | Chosen. The archive is read three times, by ranges of packs, within its region. A sweep reads each location once. |

A summary is verified with every chunk that it names, through its own minute's index, since that is how a pull finds them. A chunk whose summaries have gone is sought in the index of the last time that needed it. If it is not there it is copied again, which at worst wastes an object.

An object in a cold tier cannot be verified, so it too is copied again. For a reader it is neither absent nor worth asking for again: a pull used to make 1,400 requests in 16 s. A cold *index* first made its chunks look destroyed, since errors of the index were dropped.

## Alerts

With one `pin_limit` for all, 80 alerts filled it, and an engineer's `pin add` was then refused.

| Option | Verdict |
|---|---|
| Alerts may take half of the limit | It halves what 0.7 gave engineers as soon as alerts are turned on. |
| An engineer's pin removes alerts' pins | A recorder would have to remove pins on a quorum while it judges one. |
| **A limit for each kind** | Chosen. Pins may keep twice as much. The receiver works out the cost as the recorders do, and removes its oldest pin first. |

Prometheus sends as `startsAt` the time of firing, and never the rule's `for`. Following an alert's `generatorURL` would let a sender choose what the receiver connects to. So the length comes from an annotation, and is otherwise taken to be an hour. Such an alert costs 114 minutes of the limit, and one with `for: 5m` costs 59.
