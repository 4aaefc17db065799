# Workers

## The problem

Recording was a cluster, and all that followed ran on the engineer's one machine. On the production profile at full size, 26 s of a window took 18 minutes to pull and replay, and 20 minutes were never pulled.
They are about 48,000 segments, 155 GB and 23 core-hours. A prototype had shown that segments replay on other processes with the same digests, with one killed and one frozen. It had no TLS, keys, routing or regeneration.

## Who holds the list

| Option | Verdict |
|---|---|
| A queue in NATS JetStream or in the recorders' etcd | Rejected unbuilt. Either is a replicated log to protect a list that can be computed again, and etcd holds the roster that seals depend on. |
| Kubernetes Jobs | Kept for audits. A pod takes longer to start than a task runs. |
| **The command** | Chosen. If it dies, the next finds the stored results, and nothing else was lost. |

So a task must be a pure function, and may run twice. To keep that honest, arguments and results go through gob in process too: a field that does not survive encoding fails with no workers as well.
JSON was rejected because it rewrites bytes that are not UTF-8, and messages' bodies are such.

## Keys

| Option | Verdict |
|---|---|
| Each worker has `data.identity` | No. Every machine that runs services' binaries would hold the key to all that was ever recorded. |
| The command sends the identity for the job | No. One look at a worker's memory is the same loss, for good. |
| **The worker sends each chunk's header, and gets its file key** | Chosen. It costs the command one X25519 for each chunk, and the task a round trip for each batch. |
| The same, but only for chunks that the job names | Not built. A chunk's name is the hash of its body, so the command cannot tell whose header it is shown. BLAKE3 is a tree, and a proof of the first block would do; it is about 1.3 kB a chunk. |

So a worker that is broken into can read anything while some job is connected to it, and nothing new afterwards. The documents say so.

`Cluster.Some` decrypted a batch in turn, which would have been 64 round trips. With lent keys it does all at once, and the questions that are waiting go in one message.

The workers' certificate is signed by the authority, and not by the issuer of hosts' certificates. The issuer lives in the controller, which could otherwise make itself a worker and be lent keys.
The price is that older folders of keys need `keys --add-worker`.

Whatever a worker keeps is in plain. A client's certificate alone must not reach that, since the controller has one. So kept things and stored results are under a secret that is derived from `data.identity`.

## Reaching a worker

Workers call their recorders, as agents do, so they need no port and no entry in the config. Listing them there was rejected: each change of the config restarts every node, and a Deployment's pods have no fixed names.
The price is that a command must ask, and must decide when to stop waiting. Asking takes three round trips to a cluster, and connecting five more. Across the stand-in's 140 ms that is 1.1 s, of the 1.3 s that a replay takes whose results are all stored.

Inside the tunnel is HTTP/2, from the standard library. A protocol of our own would have needed flow control for each task, since `events | less` must not hold up the keys of others, and cancelling.

## Failures

| Question | Chosen | Rejected, and why |
|---|---|---|
| A silent worker | Deal its tasks again after 2.5 s, and cancel nothing | Closing the connection. On a loaded machine, a long task would never finish anywhere. |
| A slow task | Duplicate it once the list is empty, at three times its expected time | Duplicating whenever a core is idle. A lone task would always run twice. |
| A task that waits at a busy worker | It counts as alive while those ahead of it move | Counting it as stuck sent the second engineer's replay to their laptop. Counting it as alive would wait for ever behind a hung disk. |
| A worker that fails at once | It gets nothing for 15 s after three in a row | Without that, it is dealt the whole list. |
| An error | Final once two workers have it, unless it may be the machine's | Always ending in process would fetch a whole window to report a mistyped event. |
| Damage | May be the machine's | It is an answer, with its own exit code. But a worker's copy can be damaged while the recording is not. |
| Streamed output | Counted and hashed, so a second attempt goes on from the same byte | Holding it back until the end. |
| Priorities | A lane for each, and background processes at nice 19 | Holding back background tasks while an interactive one runs. A pager would stop a replay. |

`TestWhateverWorkersDoEachTaskIsAnsweredOnceAndRightly` runs 60 seeds in virtual time, with workers that die, freeze, hang, crawl and fill their disks. With one of two workers bad in any of those ways, a list that the sound one would take 15 s for ends within 20 s.

## Stored results

| Option | Verdict |
|---|---|
| On the worker's disk | No. Workers scale to none. |
| Items on a quorum, like chunks | No. They would enter the index, the repair and the sweep, to protect what can be computed again. |
| **Files on one recorder, in two generations** | Chosen. The oldest go by deleting a folder. |

A stored "verified" is believed, so it is authenticated with its name. The key takes in the release, and a build from a tree that was not clean is a release of its own.
At first the release was only the version and the commit, and two different builds would have believed each other.

## Scaling

A HorizontalPodAutoscaler needs an adapter for a custom metric, and does not scale to none. Commands tell the recorders how many tasks they have as they ask after workers, and the controller sets the replicas.
On the test's cluster of three nodes, a replay that found no worker had its verdict from a new one, and the pod was gone after its idle time.

## Wrong guesses

- **I took every command's output to be the same each time.** An export's events are in no fixed order, and the first run of the fleet's test showed it. A second attempt would have been refused as a bug. A file is now spooled for each attempt.
- **I expected `open` to give all that a replay needs.** The cut and the start go by corrected stamps, so the two ends must be ordered first. On 300 processes the command spent 103 s of 153 on that, until ordering became tasks too.

## What is left

- `events`, `why`, `races` and `export` fetch the whole window to one worker. At full size that is no better than a laptop with a fast link. They should choose epochs by `--from` and `--to`, and be dealt as `check` is.
- `ui`, `report` and `debug` use no workers.
- The first connection to a far cluster could be one round trip, if a team's server kept it.
- With an archive, each task that reads from it lists the window's objects again.
