# Storing checkpoints

**Aim:** 30 GB for 20 minutes of 2,400 processes. That is 139 B a message, of which the log and payloads take about 100. So a checkpoint may take about 170 kB.
**Before:** 1,030 kB. **Now:** 137 kB on average over 20 minutes. [The figures](measurements-0.1.md#what-is-stored-and-what-agents-cost) have the whole.

## What an image was

We had found that images share almost nothing, even page by page ([log-format.md](log-format.md#checkpoints)), and guessed that a small heap is mostly garbage. It is.
The table is the mean of 30 Larkspur processes under their usual load, in kB after zstd's fastest level, on a shared Intel machine. The images were cut up offline, so
only the chosen form was ever in the tree. Epochs were 60 s on the left and 30 s on the right; the base is three or four images old.

| | As it was | Tidied |
|---|---|---|
| The whole image | 1,026 | 426 |
| of which the binary's data | 244 | 243 |
| the heap and stacks | 751 | 155 |
| the runtime's books | 29 | 27 |
| The whole, at zstd's default level and its better one | 978, 952 | 410, 404 |
| Pages that differ from a base | 737 | 143 |
| those pages, XORed with the base | 2,021 | 135 |
| Lines of 64 B that differ from a base | 687 | 104 |
| Words that differ from a base | 682 | 94 |
| Lines of 64 B that differ from the last image | 658 | 92 |

No way of storing a difference gains much on the left, since the garbage is new each time and does not compress. Once it is gone, every one of them does.
So there are two steps, and neither would have been enough.

## First, tidy

| Where | |
|---|---|
| The agent leaves out free memory | It would have to know the allocator of every Go version. Worse, a replay would start from other bytes than the live process had, so the comparison at the next checkpoint would have to leave them out, and [we leave nothing out](stray-word.md). |
| The sweeper always clears what it frees | A cost on every collection, and half the garbage has not been collected yet. |
| **The process clears it, just before** | It is part of the run, so a replay does the same and nothing else changes. |

The first two were not built. The driver gives one Wakeup, 60 ms before a checkpoint is due. The runtime then empties its pools, collects, clears free slots and the dead ends
of stacks, and gives free pages back, a few spans at a time. The checkpoint does not wait for that: if it is late, the image is only larger.

It costs one more collection an epoch, and shows in `runtime.MemStats`. A live heap over 16 MB is not tidied, since for those a collection is what hurts latency. We did not tune that limit.

**What went wrong.** For three minutes the main branch had both this and the code that lets a process outgrow its core, written side by side. Tidying assumed one thread, and under a
stress test it cleared memory that another had just allocated. Each step now checks, where it cannot be interrupted, that the process is still alone.

## Then, layers

An image is stored as the 128-byte lines that differ from a *base*, which is an earlier image of the process. A base is stored likewise over a *root*: the binary's data, once for each binary on a host.

| Choice | Why |
|---|---|
| Against a base, not the last image | It is 13% larger. But one epoch then needs three layers and not a chain, and a lost checkpoint takes no other with it. |
| The agent remembers hashes of lines, not bytes | Words would be a tenth smaller, and need the base in memory or read back, which an agent has no key to do. Hashes take 8% of a small image. Past 8 MB it keeps one a page, which is 7 MB a gigabyte. |
| Lines of 128 B | In another window, lines of 128, 64 and 32 B gave 86, 80 and 74 kB. Each halving doubles the hashes. |
| The hashes have a secret key | They are 64 bits, and a customer chooses what is in a service's memory. A checksum of the whole image is stored too, and checked when it is joined. |
| An image lists its base's chunks as its own | Sealing, retention, pins, the archive and `pull` go by that list, so none of them had to learn of layers. |
| A new base when going without has cost as much as one would, and after 60 images at most | The agent counts the lines that it stored only because the base was stale. A fixed period is wrong both for a process that has just started and for one that never changes. |
| A restarted agent starts from nothing | It costs one base for each process, and then relies on nothing that the last agent may have failed to ship. |

Two more things failed to pay. Sorting words into pointers, small numbers and the rest before compressing gave 87 kB against 86. zstd's default level gave 83, for 40% more time.

An image is now one new chunk where it was 18, and each chunk costs a key exchange to encrypt. Images were 41% of an agent's CPU, and are 11%.

**What it costs.** If every copy of a base is lost, so are the images over it, where one would have been. The agent finds out as it ships the next, reports that one lost, and starts afresh. A replay
then starts from an earlier checkpoint, as for any lost image. And one epoch pulled alone brings its bases: at 2,400 processes, its opening and closing checkpoints took 1.2 to 1.6 GB.

## Large heaps

They are not tidied, and are compared by whole pages. A desk with 256 MB, checkpointed every 8 s, added 151, 97, 120, 3.8, 7.2, 10.2 and 13.2 MB in turn. So once it is settled an image is a few hundredths of the whole.
**But a heap that takes long to build is stored nearly whole three times.** A base is taken part of the way through, and it takes two more images for the rule above to see that it is stale. With 1 GB, the first three images took about as much as they
did before. The header says how far the heap has grown before a page is read, so that could choose a new base at once; it was not tried.

## How often

`bench fleet -processes 60 -stock=false`, with `-checkpoint-every` and `-epochs` set for six minutes of load. One run each, on a 4-core AMD virtual machine that ran nothing else, and whose speed varied by a third.
The wait is for the first `state` at the very end of an epoch, which is the worst place; it replays that whole epoch.

| Epoch | 15 s | 30 s | 60 s | 120 s |
|---|---|---|---|---|
| Checkpoints, B a message | 114 | 59 | 40 | 23 |
| All that is stored | 213 | 157 | 140 | 123 |
| Agents' CPU, µs a request | 763 | 543 | 666 | 539 |
| Wait for a state, s | 5.2 | 6.0 | 17.8 | 26.9 |

Six minutes overstates the longer epochs, whose first bases are spread over few images. **60 s stays the default**: it is the shortest that fits the budget over 20 minutes, and twice as long saves an eighth of the bytes
for a wait half as long again. Payloads do not depend on it, since checkpoints are spread over a fixed share of an epoch.

## The agent's memory

With the hashes, an agent of 50 processes first peaked at 151 MB, where it had taken 114. Reusing buffers and collecting sooner brought that to about 90. Then a full-size run showed 166 MB, and freezing one recorder while a
512 MB heap was shipped showed 390. We blamed the bytes in flight, but those were bounded. It was the small calls: each waited 20 s for the frozen recorder, holding a pooled buffer that an
earlier batch had grown to 4 MB. An agent now leaves at most ten calls unanswered by one recorder, and its batches are 1 MB. The same trial then peaked at 88 MB.
