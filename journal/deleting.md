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
