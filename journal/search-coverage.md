# What a search covers

**The problem.** "Nothing holds it" ends an investigation, so it must be true. 0.5 took bytes for searched unless one of five detectors recognized them: TLS, HTTP/2, WebSocket, a magic number, a content type.
Each new protocol was a silent miss, such as [Kafka's bare Snappy](bugs/W6-search-misses-an-unknown-encoding.md), and so was every encoding of text as other text.

| Option | Verdict |
|---|---|
| More detectors | No list is complete, and a miss is silent. |
| Name bytes of high entropy | Snappy and LZ4 leave most of their input as it was, so their output looks like framed text. |
| Search for each encoded form of the text | Cheap, but it cannot nest, and says nothing of what was not covered. |
| **Name all bytes that are not shown to be plain** | Chosen. A decoder that is missing or wrong costs a line of output, and never a false "nothing". |

`decode.Scanner` takes bytes apart until only text is left: it decompresses, splits protobuf into fields, and undoes escapes and base64. Whatever is left over is opaque. `Find` returns a `Coverage` beside its results,
so no caller can get the one without the other. The old detectors remain only to choose the wording.

## What was harder than it looked

- **Ids look like ciphertext.** Naming every hexadecimal or base64 run would name every fleet. A run is taken for an id up to the size of SHA-512. So up to 64 bytes of bare Snappy or ciphertext, in base64, still pass for text.
- **Short binary parses as protobuf by chance.** A compressed WebSocket frame of a few bytes did. So protobuf counts as plain only in an RPC's message, and not on a raw connection. A short compressed field within such a message can still do so.
- **WebSocket is judged by stream.** Its bytes are binary, but are covered if the segment held only whole frames with plain payloads. A message across a checkpoint is therefore named, with no need to recognize the protocol. It is not decoded: segments are replayed in no order.
- **An encoded text may be cut in two.** The last bytes of each stream are kept, across checkpoints too, and scanned with the first bytes of the next piece.
- **Escapes must stop at binary.** Undoing backslashes in what URL escapes had revealed corrupted a gzip stream.

## What was tried

One id was sent in 13 ways by a recorded program. It was found through fasthttp with gzip, deflate, zstd and chunks, through gorilla's compressed WebSocket, in a bare Snappy body, a JWT, a JSON `[]byte`, an escaped query and a gzip datagram.
It was missed, and the bytes were named, with Brotli (over fasthttp and over net/http) and as runes in gob. Two runs with no such id named nothing, and nor did a search of the demo's window.

The scanner reads a JSON log at about 260 MB/s on one core (`BenchmarkScanOfALogLine`, on a loaded machine). It began at 76 MB/s, with a pass for each alphabet; base64's runs hold all the others.
In that slower form, a `find` in the demo's window of 1,223 messages took 1.7 to 1.9 CPU-seconds against 1.5 to 1.7 before (three runs each). It was not measured at a fleet's full size.

## Not done

TLS on a connection with no hooks, and x/net's own HTTP/2, are named and not decoded. A decoder for PostgreSQL's messages would let most of its traffic count as covered, but values in its binary format must stay named.
Bytes that net/http carried and put in no message, such as a refused request, are searched and decoded, and if they are opaque they are named when net/http refuses the request, or a head announced a binary body.
The assembler and the finder are still in `inspect`, since they share `utterance` with the transcript; only the decoders have their own package.
