# The page

**The problem.** The demo's story takes seven commands, and each needs an event's id from the one before. `find` lists 123 events for one
shipment, and the demo picks out the seven that matter only because it knows the answer. Someone who has just been woken does not.

## What points at the cause

The page knows nothing of Larkspur. It has two general clues: what was printed as a warning or an error, and what raced.

**A race** has its textbook meaning: two deliveries to one process, where the first did not happen before the sending of the second. That is
asked of the whole window, since most causes pass through messages that a history lacks. A test holds it to vector clocks. Two things were added:

- Deliveries on one connection never race. A rerun could swap them, but the network could not.
- If the second came from outside, its send is unknown. It is then called unsure, and is dropped if the history has the process speak to the outside in between.

**We expected one race, and found more than twenty** (21 to 25 in the runs that we counted), nearly all between the replies to parallel
calls. So they are ranked: unlike requests, like requests, replies, and the earliest of each. That is a guess about what matters, and the page
says only that a rerun will tell. It put the guilty race first in every picture that we looked at. Rerunning every race and ranking by
outcome would be no guess, but it is twenty reruns before the first answer. *Find the cause* now does that, on request.

A gap longer than a round trip is seldom called a race in a busy fleet, since some unrelated message joins the two. Any message can still be delayed by hand.

## What it will not claim

- **Colouring each arrow by the order that it serves** would be the clearest picture, and was rejected. The log does not say which delivery
  a send answers, so the colours would be a guess that looks like a fact. Arrows have the colour of their sender's cluster.
- Past and future are exact, by reads and writes, and so agree with `why`. The page says "happened before" and "could have caused".
- A rerun's headline says only that an error is in one run's history of the id, and not in the other's. The first version said "only the
  timing changed" above a count of 9,529 differences for other shipments.
- Some variables are missing, since the compiler no longer needed them. A local that one build showed at the warning was gone in the
  next, and a test that relied on it failed. An expression may then find another goroutine's variable of that name, so the page names the goroutine.

## The picture

| Tried | What we saw |
|---|---|
| Every arrow alike | The 8 calls that price each order hid the 4 that book it. |
| Lighter arrows to processes that print nothing and face no client | The race is the first thing seen. Chosen; a click on a name hides a process altogether. |
| Labels at the middle of each arrow | They covered the marks. Each now has several places to try, and the least important are left out. |

A service answers in 50 µs and an ocean takes 90 ms, so on an even axis every exchange within a cluster is one blot. A history gives each gap
room by its square root. Order is kept, the ticks are still true times, and the caption says so.

It is one canvas, with no library and no build step, so `go build` is still the whole build. Only the rows in sight are painted. A history is
also a list in the document, for reading, and for those who cannot see a canvas.

On two cores the tour failed, and it was the page's fault: an event's past and future arrived late, and scrolled the list from under the
pointer. Now only a new choice moves the list.

## The first screen of a large window

The lanes and holes come from the manifest. The traffic comes in tiles of 128 buckets, which can be counted in two ways. These are three
alternating runs on a quiet 32-core EPYC, from the start of the command, on a recorded window of 2,400 processes and 746,236 messages:

| Tiles | First screen, s | Counts are in place to |
|---|---|---|
| Always from the logs | 1.35, 1.33, 1.42 | the bucket |
| From the window's tables, if a tile has over 3 million events | 0.55, 0.66, 0.61 | a second or two from afar, and the bucket when zoomed in |

The logs alone would meet the target of 2 s here, but this window is 40 s at a tenth of the load. Twenty minutes at full load has 300 times
the messages, and that extrapolates to minutes. So both are kept, and `TileBudget` chooses; the first row is that constant made huge.
Marks are at their true times either way, since the tables say which parts of a log hold a fault. A window of that full size has not been opened in the page.

Panning dropped no frame in any of the six runs, with no GPU. The benchmark checks that the picture really moved.

## Keeping others out

A window holds every secret of every process, and a message's body is whatever an attacker sent.

- The token is in a header, and not in a cookie: cookies ignore ports, so any other server on localhost would be handed it.
- It arrives in the address's fragment and is removed at once, so an address can be pasted into a chat.
- `Host` must be a loopback name, and `Origin` the page's own.
- One function makes every element, and takes strings only as text. Trusted Types makes the browser refuse any other way.
  The tour sends a hostile body to the gateway, finds it, and shows it.

## Addresses

A rerun always gives the same bytes. So an address names one by its delays, and not by a folder or a job, and the server makes it again
if it has to. Slow answers are shared and remembered, and work that nobody has waited on for two seconds is cancelled: a reload loses nothing,
and Back stops a mistaken search.
