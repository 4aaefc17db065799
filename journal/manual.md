# Shortening the manual

## The problem

The manual had been halved once, from 62,000 words, and `docs/` had since grown to 71,000. Searching and lazy windows were each described twice, and two pages disagreed about whether the audit log is archived.
The page on performance led with the figures of 0.1, and had no row for any target of reruns. Most pages gave a rare case the same room as the main path.

## Options

| Option | Result |
|---|---|
| Shorten each sentence | Not tried. The text was already so compressed that it needed the code beside it. |
| Leave flags to `reprise help` | That first time it saved 5,700 words. But a reader with no binary then cannot find a flag. |
| **Generate each command's usage and flags, and describe a shared flag once** | 9,000 words became 3,200. The long help is in `reprise help`. |
| **Move past runs and old upgrade steps here** | Performance went from 6,500 words to 1,500, and the release notes from 3,200 to 1,200. Most of that was here already, in [measurements-0.1.md](measurements-0.1.md) and [earlier-releases.md](earlier-releases.md). |
| Gather thresholds on one page of the manual | That was done the first time too, and the page came to contradict the others. |
| **Rewrite each page for its main path, and move its thresholds and rare cases to [details/](details/)** | This gave the rest. |

The pages that were rewritten went from 61,500 words to 25,500, by `wc -w`. **Of the 36,000 that left, 18,300 were moved to `details/` and not deleted,** 1,500 to the conformance suite's README, and 1,000 to [measurements-0.8.md](measurements-0.8.md).
To find what had been lost, a script listed every quoted name of the old pages that the new ones lacked. Five JSON fields, a value of the chart and the metrics' whole names went back.

## Running it

The commands were run in a fresh clone of 23ed0950, as root, in private network and mount namespaces. Only ids, times and folders were replaced.

| What | How |
|---|---|
| `make demo` | It passed, in 113 s after its build. |
| Installing | By `make install` from a `file://` clone, from the Debian package into a private root, and from the archive. Each then built, recorded, replayed and searched a small service, as [your-service.md](../docs/your-service.md) says. |
| The runbook | With three recorders, an agent, a worker and a monitor, at its own paths. They shared one folder of keys. |
| The pages on investigating and experimenting, modes, pins, peers and the stand-in | On Larkspur with 12 processes and a worker in each cluster, from a real double booking. Two "machines" were two addresses of one. |
| `serve`, `login`, the API and `mcp` | On loopback, with a token. MCP was only initialized. |

Two examples failed as written, and were mended. `--show shipment_id` matched nothing in Larkspur, and the file of faults named a process that its 12 do not have, which a rerun refuses.

| Not run | Why, and what covers it |
|---|---|
| `make test`, `make soak`, `.ci/run` and the rest of testing.md | They need the whole machine. CI runs the full tier. |
| `helm install`, `kubectl` and `crane`; the move from the old manifests | There was no cluster or registry. The chart was rendered with each example's values, and `test/kubernetes` installs it. |
| `agent --inventory systemd:...` and the units | The machine does not run systemd. The agent said so, and `self` took its place. |
| `--scratch`, with `explain` and `keep` | The example's five stores do not exist here, so its file was only read, and refused for the missing backups. `test/verdicts` runs each kind. |
| Sign-in by OpenID Connect, the tutorial's clicks, Delve's breakpoints and an editor | Tests drive the first two in Chromium. `debug` was only started, continued, and made to listen. |
| `alerts`, `sign-archive`, an archive, and changing recorders | They have no example to run, or need a bucket. |
| Sending OTLP to a collector | It went to a stub, which only parsed each line. |
| The benchmarks of performance.md, and full-scale.md | Each takes a quiet machine, or many. Their figures are from the journal. |

## The code

About thirty of the hardest files now begin with their problem and invariant, and the *porter*, its *summons*, the *student* and its *course* have plain names. Many smaller files still have no opening.
Two other changes were not made. Giving times their own types touches about 150 fields. Deleting the code that serves only older running programs would break what 0.7's manual promises of them.

## What went wrong

- The house rules check that a link's file exists, and not its heading. Each rewrite found links to headings that had gone, and one of those stood behind a limit that had been fixed.
- A benchmark's "100% exact" was once copied from the journal into the table of targets, and was withdrawn within minutes: the benchmark had misread the ring. So each row names its method and its page.
