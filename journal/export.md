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

## Masks fail closed

Masking by pattern looks fine until a body is binary, or cut short. Once any field is masked, a body that cannot be parsed is withheld.

## Not done

Perfetto's viewer and its trace processor could not be had here, so that format is checked only by our own decoder. Jaeger and Arrow are the real ones.
