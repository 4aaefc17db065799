# Proving that replay is exact

The problem: a replay that prints the right lines may still be wrong. The first experiment printed the right lines while a word of its
memory differed (`stray-word.md`). And a replayer that merely echoed the log would pass any test that looks only at output.

## What a pass means

| Option | Why not, or why |
|---|---|
| Compare output | Blind to a difference that has not yet reached a write. With the gate's clearing of registers taken out, the first difference was only ever in memory. |
| Compare output, and memory at each later checkpoint | **Chosen.** The same planted bug failed 39 of 63 programs. |
| Trust the replayer's own verdict | Not alone. The harness compares the regenerated output with what the live process wrote to its own files, counts the verified checkpoints against the window's, and replays again with the first epoch removed. |

The programs are ordinary, in a module that imports nothing of Reprise, and were written against stock Go before the shim could run.
So what they assert is what Go does, and not what the shim happens to do. They are two binaries with subcommands, because every change to the
shim rebuilds them. The tests start them directly, in a host folder that `reprise record` drains, so that they can kill and pause them.

Nothing asserts on speed. "A busy goroutine does not starve a handler" and "a blocking call does not stall the thread" are written so that the
program never ends if they are false. For fsync, a goroutine is made runnable just before the call, and must have run during most calls.

## What it found

The first run of the 23 network and third-party programs had no divergence. So we read the shim for what it assumed, and wrote 32 small probes
of odd behaviour, each run both stock and recorded. Each fix below has a program or test that failed without it, save the last, which was found by reading.

| Found | Fix |
|---|---|
| Opening a FIFO held the only thread for ever. | It is a job for a worker. |
| A mapped file went stale when the process wrote it through a second descriptor. Replay was exact, and the live service was wrong. | Mirrors follow the file, by inode. |
| A use after `munmap` panicked live and read zeros in replay, since a restore mapped the whole extent. | The gaps are unmapped again. |
| The image of the wrong checkpoint was reported as a divergence. | It is damage. |
| A service that dropped its privileges lost every later checkpoint: it could not read its own pagemap, nor write folders that the umask had narrowed. | Both. |
| A setuid binary would have followed any user's tape. | Such a binary ignores our variables. |

The differences from stock Go that remain are listed in `docs/exactness.md`.

One test was itself wrong. It gave a process another's log chunk and expected a refusal, and got an exact replay, because one chunk holds the logs of
many processes and the two were the same chunk. It now uses a log that ends early, and one that is no log.

## Programs that we had not seen

One unmodelled call by one process spoils a whole window, and etcd's `rt_sigaction` was found by accident. So we listed the calls that the standard library
can make (Go 1.27 adds none), and those in the source of the common libraries, and set them beside the model. Then we recorded real programs
under use, with a checkpoint a second, and replayed them.

| Program | Before | After |
|---|---|---|
| pebble: synced writes, scans, compactions, profiles, a graceful stop | Holes again and again: it calls `readahead` once a scan has read a few blocks | exact |
| versitygw: S3 puts, gets, copies and lists, profiles, a graceful stop | Holes again and again: it keeps its metadata in extended attributes | exact |
| Jaeger, storing in memory: spans, queries, `/metrics`, a graceful stop | exact | not run again |
| Jaeger, storing in Badger | One hole for its whole life: Badger stores through shared mappings | the same |
| gopsutil, fsnotify, batched UDP, `os.Root`, and children with namespaces and credentials | not run | exact |

None diverged. All three holes were in storage, and pebble's needs more data than a small test writes. The rest of what was added (`attributes`, `rights`, `devices`) came from
the list, and no real program was seen to need it.

Still holes, on purpose: shared mappings that are writable or not locked, `mremap`, `execve`, `clone3`, `chroot`, `unshare`, `setns`, seccomp filters, signal handlers of the service's
own, and any `ioctl` or `prctl` that is not listed in `port/commands.go`. Each lets memory change unseen, could hinder the driver, or has a shape that we do not know. The first matters most: a service
on Badger cannot be replayed at all.

A later trial, as a new user and with other programs, showed that the list had not been enough.

| Program | Before | After |
|---|---|---|
| CoreDNS; Gin on modernc's SQLite, with its default journal | exact | |
| Three Alertmanagers that gossip, under `reprise up`, with kills and a cut link | exact | |
| node_exporter | A hole at every scrape: `adjtimex`, the very call that our tests had chosen as one that no service makes | exact; its optional `ethtool` collector needs an `ioctl` that is not listed |
| Mailpit; the Gin service in WAL mode | One hole for its whole life: SQLite keeps the WAL's index in a shared mapping | exact only with WAL off (Mailpit) or with `locking_mode=EXCLUSIVE` (Gin), which keeps the index on the heap |

## The soak

Each round records one of the 21 racy programs for a second, with a checkpoint every 200 ms, and replays it. The machine had 32 cores and was shared and busy.

| Run | Rounds | Diverged |
|---|---|---|
| The first shim (20 programs then) | 400 | 0 |
| A build whose driver had outgrown its memory | 1,000 | none ran: every process crashed at its start |
| That fixed; load average 70 to 140 | 1,000 | 0 |
| With all the fixes above; load average 120 to 340 | 1,000 | 0 |

The exact programs also passed once under Go 1.27.3, and the whole suite once on two cores, in under four minutes.

## Not shown

Every run was on one Intel machine. That the runtime and x/sys/cpu see no AVX-512 there was checked, and so was the refusal of a machine that lacks a
feature. Recordings have since crossed between Intel and AMD, both ways: see [real machines](real-machines.md).
