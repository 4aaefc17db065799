# File mappings

## The problem

A load from a mapped file is an input that crosses no port. 0.5 read the whole of a read-only mapping into a copy, if the file was locked and at most 256 MB, and applied the process's writes to that.
Every other mapping of a file put the process at the messages level for as long as it lasted. Of fourteen open-source systems, that was four: Prometheus, Badger and SQLite in WAL mode have writable shared mappings, and VictoriaMetrics takes no lock.

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Copy whole files, with no limit | Badger maps 2 GB for an empty value log. The copy takes that much memory, and reading it delays the start. |
| Put the real mapping in the checkpointed memory | A fork does not freeze shared pages. Write tracking does not see `pwrite`. The kernel evicts clean pages and maps their neighbours unasked, so "present" does not mean "touched". A page that is first touched after a checkpoint is in no image. |
| Log each page at its first touch in each segment, and keep no copy | It needs no memory, but it stores the working set again in every epoch, changed or not. A checkpoint would also change the process's state, which `state`'s snapshots and a rerun's checkpoints would have to imitate. |
| userfaultfd in place of signals | It reports missing pages only of anonymous memory, tmpfs and hugetlbfs. |
| A sparse copy at a fixed distance from the mapping | A checkpoint scans its extents 32 MB at a step, so a 100 GB mapping would add 3,200 calls to each stop. |
| **Log each page at its first touch, and keep it in a bounded table in Go's memory** | |

## The design

`internal/shim/filemap` is one state machine, which both drivers run. A view is `PROT_NONE` until touched. The handler of `SIGSEGV` asks `OpPages` from the signal stack, so Go's memory and registers show nothing of it.
A replay faults at the same instruction, and takes the page from its tape. A second fault makes the page writable, with no event. At most 512 pages are writable at once, so a checkpoint compares at most 2 MB with the copies.
Since the copies are in Go's memory, images, their deduplication, the comparison of memory and snapshots needed no change.

- **The process's own changes** make the affected pages absent, before the call and again after it. So Reprise need not know what `ftruncate`, `fallocate`, `MADV_REMOVE` or `O_APPEND` do: the next touch reads what the kernel did. Three earlier bugs came from imitating those. A touch during a job that writes the page waits for the job. The one shortcut is that whole pages of a `pwrite` are kept from its buffer, since bbolt reads back what it writes.
- **Two views of one page**: a store through one makes it absent from the other.
- **A call whose buffer is in a view** has its pages opened first, by `Prepare`, in both drivers.
- **At the messages level** the views have their real protection, and cost nothing. They are concealed again when a checkpoint is begun. Anything unforeseen, even a fault inside the driver, exposes them and retries the instruction, so the kernel decides what happens.
- **Other processes.** For a read-only mapping on a local disk, fanotify and the file's time show their changes, as before. The time is useless if this process stores too, or on tmpfs. There a lease proves that nobody else has the file open, inotify reports later opens, and the driver notes descriptors that it gives away (`live/sole.go`). Where that proof fails, the process is not exact. This reverses [N-database-on-tmpfs-is-unrecorded](bugs/N-database-on-tmpfs-is-unrecorded.md) for a file that is open twice.
- **A rerun** takes the process's pages as it leaves its log. Any other page comes from a later touch in the recording, by this life or the next, unless the live run changed it first. `OpBeginChange` and `OpEndChange` are events so that it can tell. Failing that, the rerun ends. 0.5 knew all of a small bbolt file, so this is the price of not storing untouched pages.

## Traps

- No image may be taken at `OpPages`: the registers are on the signal stack.
- The Table is compared like the rest of memory, so a driver may write to it only what follows from recorded answers. `Sync` is the exception, and both sides run it before a comparison.
- The run-up of a rerun has no process behind it, so stores made then are known only if their pages are still in the Table, or are touched again.

## Measurements

Each is one run of `reprise record` with 2 s epochs, on a shared virtual machine at a load of 120 to 200. So the times are rough.

| On a 512 MB file of noise | Stock Go | Recorded |
|---|---|---|
| `mmap` | 13 to 65 µs | 0.1 to 0.2 ms, and once 2 ms |
| A scan of 48 MB | 9 ms | 130 ms |
| One touch at random, median | 0.85 µs | 26 µs, and 4 KB of log |
| A scan of 2 GB | 0.1 s | 1.2 s, partly at the messages level, with no hole |

The same 48 MB, scanned again and again through five checkpoints, made a window of 99 MB: once in the log, and once in the images.
So a service whose reads are scattered over far more than 64 MB logs a page for nearly every read, as it would with `pread`.

Badger 4.9.6, bbolt 1.5.0 and modernc.org/sqlite 1.63.0 in WAL mode were each run flat out by four goroutines for 10 or 20 s. Prometheus's tsdb 0.307.1 compacted 12 blocks under queries, and VictoriaMetrics 1.151.0 took imports, queries and snapshots over HTTP.
All replayed exactly, through 3 to 7 checkpoints. A rerun of each of the first three, with one request delayed, stored the requests in the new order.

## What went wrong

- A full table first dropped every page at once. Merging 32,000 kernel mappings made the worst 100 touches take 84 ms. With 32 pages evicted at a time, they take 9 ms.
- That first eviction closed a page before copying it, which killed the service. `largemap` missed it because its pages were all zeros, and so were never copied.
- VictoriaMetrics calls `mincore`, which had no model. Badger needs [a call's second result](bugs/N-second-result-of-a-call.md). Only the real programs showed these.

## Next

- Let a compute thread end its stretch at a page fault, so that a process with mapped files can offload.
- Size the table from the process's memory limit. It is now 64 MB at most, whatever the limit.
- Log a page that is unchanged since it was evicted as a reference. Badger's compactions read back all that it wrote, and 20 s made a window of 638 MB for 97 MB of files.
- Track `pread` by page in a rerun, as mappings now are, to narrow [N-rerun-ends-at-a-database-file](bugs/N-rerun-ends-at-a-database-file.md).
