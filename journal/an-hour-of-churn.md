# Does a recorded service hold more after an hour?

## The problem

Two leaks were found within minutes of use: statements that a reset session kept ([SE2](bugs/SE2-reset-sessions-leak-statements.md)), and a descriptor for each mapped file. A slower one would pass a test of seconds.

## The run

The probe `churn` in `test/conformance/programs/probes` makes ten rounds a second. Each opens, uses and closes an HTTP/1 connection, one of HTTP/2 with TLS, a datagram socket, a TCP and a Unix listener, a pipe, three mapped files and an anonymous mapping. It prepares and discards a statement, and each tenth starts a child.
`CHURN_FOR=1h probes churn` ran under `reprise up`, with epochs of 2 s, on a machine with a load average of 100 to 700.

| After | Descriptors | Mappings | Threads | Private memory | Live heap |
|---|---|---|---|---|---|
| 1 minute | 24 | 39 | 3 | 8.5 MB | 220 kB |
| 24 minutes | 24 | 39 | 3 | 8.1 MB | 275 kB |
| 60 minutes | 24 | 39 | 3 | 7.0 MB | 390 kB |

Private memory, which has the driver's tables, moved between 6.4 and 8.7 MB, with no trend.

## A wrong guess

The heap's growth, 5 bytes a round, looked like a leak of the hooks. But the stock build's grew too, and a heap profile showed the probe's own list of the bytes that it had read from its mappings.
Without that list, the heap was 224 kB after 1 minute, and 226 kB from 7 minutes to the end of a run of 25.

## In CI

`TestWhatAServiceClosesLeavesNothingBehind` makes 300 such rounds with no pause, and bounds the descriptors, the mappings and the heap. It does not bound private memory, whose noise is more than 300 rounds could leak.
