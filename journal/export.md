# Exporting: what may be claimed in another tool's terms

**The problem.** A trace viewer draws a tree, and a reader believes it: this handler made that call. A recording knows every message and
its exact order, but not which goroutine a call was made for. And a window can hold 216 million messages, where Jaeger's users report trouble at 40,000 spans.

## How to join spans into traces

| Option | Verdict |
|---|---|
| A call belongs to the request that its process last took | Right only while a process has one request in hand, and wrong just when there is a race. That is a believable false story. |
| Follow goroutines in replay | Worker pools, channels and batching break it, silently. |
| **The services' own `traceparent`; else the text that was asked about; else each call alone** | Chosen. It never says more than is known. |

gRPC's headers were not shown in replay, so the hooks now show `traceparent` as one more part of a message. It is no event, and stores nothing.
Our client span hangs beneath the service's own span and does not take its id, so both sets can be sent to one Jaeger.

## One pass, or two

`find` links a send to its delivery by a second scan, and holds all that it found. An export cannot hold a window. But both ends of a message already
share a name (connection, stream, direction), so each end hashes that name by itself, and gets the same flow id and the same span ids with no word between them.
Memory is then 64 events for each process, and the calls that are open. The price is that rows and packets are in no order, which neither Parquet nor Perfetto needs.

An HTTP body has no marked end, and may go on long after its head. Dropping the rest would have passed off a fragment as the whole, so late parts become rows of their own.

## What leaves the machine

0.5 exported everything, less the values of the names in `--mask`. Four releases of fixes gave the mask 1,324 lines, and it still missed a value that was apart from its name.
Worse, the default hid nothing, and a misspelt name hid nothing and exited 0.

| Option | Verdict |
|---|---|
| More patterns, and a default list of secret names | No list of names or encodings is complete, and each miss is a leak. |
| Keep bodies, and replace every value that is not allowed | Keys leak: a map may be keyed by a token or an e-mail address. |
| **Copy only the scalars that are asked for, from what parses completely** | Chosen. A mistake hides too much, and is reported. |

Encoders get an `event`, which one function fills in, so a field that is added to `inspect.Event` cannot leave by accident. Things that looked harmless and were not:
an HTTP verb (any token), the tail of a `traceparent` of a later version, a gRPC status's text, the keys on the way to a value, and a rerun's label, which may name a file.
A write that begins in mid-line can turn `pin_of_order=` into `order=`, so writes are joined into lines, and the first pair of a line whose start was not seen is dropped.

OTLP's JSON was written by hand at first, and is [now `pdata`'s](cold-read.md#libraries). The spans are streamed, and the test sends them to a real Jaeger. Requests are cut at 20 MB and not lower, so
that every file which a collector took from 0.5 is still one request.

## Not done

Perfetto's viewer and its trace processor could not be had here, so that format is checked only by our own decoder. Jaeger and Arrow are the real ones.
