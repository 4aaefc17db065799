# Opening a window, and storing each epoch's plan

## The problem

Twenty minutes of the production profile at full size are about 48,000 segments, 1.2 GB of summaries and 155 GB of chunks (estimated from [the full-size run](full-size.md)). Nobody had ever pulled them.
Even to say whether they are sealed, a client read and judged every summary. The aim is to open them in 3 s and 20 MB, and for every command then to give a pulled window's answer.

## What an opened window holds

| Option | Verdict |
|---|---|
| A [lazy window](lazy-windows.md) with no segments, and the whole plan | Rejected unbuilt. The plan has a table for each segment: 1.05 MB for 5 minutes of 30 processes (measured), so 340 MB at full size, and more with its wider fan-out. It also lacks the second and third plans by which a pull settles its start, so its answers would have differed there. |
| An exact list of the segments, with tables fetched by host | Cannot be had from summaries. Which events are in a window depends on the corrected stamps at both ends, and so on the logs. |
| **The request, and its verdict** | Chosen. Whatever is fetched later goes through the code that pulls, with the same request. So the answers are equal by construction. |

Two things guard it. Each process is listed as a gap, so a reader that forgot to fetch sees a partial window and not an idle fleet. And a later plan must have all that `open` reported (`Manifest.Fulfils`), or else a cluster that was down for a moment would have left a poorer window in the cache for good.

A command that needs only some segments first gets the window's plan **already ordered and cut**. Its extensions are not ordered again, so `state` on one segment has the whole window's stamps.

## What is stored

A recorder judges and plans each epoch once, about 20 s after it ends. It stores a signed **head** in every group, and the plan in its own.

| Option | Verdict |
|---|---|
| Coalesce each host's summaries of an epoch, and judge those with the same code | Rejected unbuilt, with regret: nothing could have gone out of date. But a merged run blurs when a knock-on hole begins, and thinned exchanges move the watermarks, so the verdict would differ from a pull's. |
| The seals alone | They were stored already. But at full size a host is lost in every window, so nearly every span is partial, and a seal says nothing of that. |
| A plan without tables, which are loaded by host on demand | Designed, and dropped. Several readers of a plan look through every segment's `Heard`, and would have found nothing, silently. |
| **A head with the verdict, and the whole plan beside it** | Chosen. `open` reads heads. A history of one epoch reads one plan, which is byte for byte what the summaries give. |

A head has each obstacle's time and not only the epoch's state. So heads can be clipped to any span and joined, and time with no head is judged from summaries and joined likewise.

Recorders have no key to encrypt with, so a plan is stored in labels, as summaries are. It says nothing that they do not.

### When a head is out of date

Sealed time stays sealed, but partial time can improve: a fenced host returns, an upload arrives, an operator removes a host or names a peer. A head has a hash of what the manifests said of those things.
It is used only while that hash is the same, the stored seals agree with it, every group lists it, and no group may have lost data. It only ever accepts: a refusal comes from the summaries, with all its reasons.

The hash is of a list of fields, and a field that is added to the roster will not be in it. The harm is bounded. Such a head calls something missing that has since arrived, and every fetch plans again.

## What it gains

The production profile with 30 processes, for 290 s under its faults, with its long links. Each row was run three times, in turn. The machine was at a load of 170, so CPU and bytes mean more than the waits.

| | Wait, s | CPU, s | Received, MB |
|---|---|---|---|
| `open`, from summaries (as `--process '*'`) | 3.0, 4.6, 5.9 | 1.7, 1.8, 1.8 | 6.5 |
| `open`, from heads | 0.8, 0.9, 1.9 | 0.2 | 0.44 to 0.47 |
| One epoch's plan for a history, from summaries | 1.0, 2.4, 1.3 | 0.8, 0.9, 0.9 | 3.2 to 3.5 |
| The same, stored | 0.15, 0.29, 0.16 | 0.15, 0.15, 0.17 | 0.53 to 0.56 |

About 0.4 MB of each is handshakes and manifests. The stored plan is 159 kB. At 300 processes on eleven machines, one `open` of two minutes took 0.84 s and 630 kB.
The roofline is three round trips to the farthest cluster: a connection, its manifest and its heads. The last two could be one.

`bench wait -rows open` repeats the first two rows on Larkspur. With 12 processes and six epochs it fetched 0.99 and 0.25 MB.

The cost to the recorder is the third row, once an epoch. At full size that is about a minute of CPU (estimated by scaling it), so about one core, and 13 MB stored in one group.

## Wrong guesses

- **That epochs tile.** A history's spans share their first and last instant. The first version took neighbours for overlapping, used every other head, and planned the rest again for ever. Its answers were all right; only the test's count of spans that needed no summary showed it.
- **That the sealing recorder could store plans as it goes.** It judges with a carry, which gives no closure, and only in fleets of 100 hosts. So planning is a task of its own, and reads an epoch's summaries a second time.

## What is left

- **The first command on an opened window still reads all its summaries,** to make the exact plan. That is 1.2 GB at full size, in the client for `replay` and `check`. The stored plans could supply all but the two ends.
- **The newest minute or two have no plan,** so a window that ends now costs their summaries and their run-up: 17.8 MB at 300 processes, in one run on eleven machines.
- A history that spans two epochs reads summaries, since two plans' clocks are not joined.
- Plans expire with their time, and are neither pinned nor archived.
- Nothing was measured above 300 processes.

## Tests

`TestStoredPlansGiveTheVerdictOfTheSummaries` is seeded: silences, a lost summary, and a fenced host that returns. It compares `open` with `pull` on random spans and flags, before and after the plans are brought up to date.
`TestAStoredPlanIsTheOneThatSummariesGiveOrIsNotUsed` has a lost piece, a damaged one and a newly named peer. `TestAnOpenedWindowAnswersAsAPulledOne` compares nine commands' JSON on a real fleet.
