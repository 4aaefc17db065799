# The same evidence for every reader

## The problem

Every command shares `seal.Judge`, but each gave it different summaries. A reader went on beyond its span only while the span was not sealed.
Yet time is sealed without a host that is off the roster, and a stored seal stands for the inventories' statements. So a returned host's backlog, and a late statement, were in a window only if it happened to end near them.
That gave five bugs: [SA2](bugs/SA2-returning-host-breaks-sealed-time.md), [SA3](bugs/SA3-paused-library-only-service.md), [SA4](bugs/SA4-opened-window-lacks-a-host.md), [SA5](bugs/SA5-long-pull-of-a-sealed-process.md) and [SC13](bugs/SC13-stored-seal-hides-a-late-statement.md).
Lost chunks gave three more in the same way: [SL4](bugs/SL4-open-calls-lost-time-sealed.md), [SL5](bugs/SL5-lost-time-is-sealed-again.md) and [SL9](bugs/SL9-open-destroys-the-only-copy.md).

**Invariant.** What is said of an instant does not depend on the command, the span, the page or a stored seal, and what could not be read is never "none".

## Options

None of these was timed; the counts are reasoned from the code.

| Option | Verdict |
|---|---|
| Each seal names its evidence | Rejected. Seals are merged stretches, and a backlog comes after its seal. |
| Leave a backlog out of every window | Rejected. It is consistent, but those events are stored and exact, and are often of the very incident. |
| Have the look-ahead go on for sealed time too | Rejected. It triples its distance and judges the whole fleet at each step, so a host that was away for three days would cost ten judgements, and the last step could read six days of that host. |
| **Follow those hosts by name, before the judgement** | Chosen. The roster says when a host returned, so one listing reaches its backlog, and the fleet is judged once. |
| Add every summary up to a late statement to the evidence | Rejected. After an outage of the API server that is the whole fleet, for the whole outage. A statement changes no verdict on sealed time, so only the window takes it, a listing at a time. |

A host is followed for the time after a removal, and not for that before it first joined, or each new host would slow all older time.
Listings of states, and the sealer, follow nobody unless they are of a selection: a backlog never changes the fleet's state.

## What had to change with it

- **A backlog has two forms.** A host that kept its folder dates it by its last promise, which may be days before the span. One with a new folder dates it by its return. The first promise after the span comes with every event up to then, in both, so that is where the reading stops, unless an image is still pending.
- **Stored plans.** The simple rule, that a return outdates every plan of the absence, would cost a fleet that shuts hosts down at night all its nights' plans. So a reader first finds where the backlog begins, and earlier plans stand.
- **A window that was opened before the return** would have been refused afterwards, since the backlog can bring gaps of its own. A gap is now no loss if the window said nothing of that host, or had that time as unwatched.
- **A window that was opened before a chunk was lost** is planned as it was then. Otherwise one lost chunk would stop every question, and not only those that need it.
- **The planner's check stays** for sealed spans, since it is what showed SA2 and SA3.

## Wrong guesses

- That a failed listing of retention could simply count as a failure. It then failed whenever two recorders were silent, and always had: the first of its two calls used up the deadline.
- That pages need share only the names that a selection matched. A name from another page then cleared the very host that had run it, once that host's summaries were out of reach. They share the hosts too, and another page's matches only ever clear a place.
- That `Listing.Complete` would say whether the list of lost chunks is whole. Recorders never set it for that list, so a reader counts the disks that answered.

## What is left

- From an archive, which cannot be listed by host, only the summaries around a host's return are read.
- A statement is sought one listing after another. Statements only go forward, so a bisection would read far less after a long outage.
