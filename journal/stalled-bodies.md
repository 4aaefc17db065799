# What a host's hit must span

## The problem

A client streamed a body in base64, and stalled in the middle of an id for two checkpoints. `find` showed both ends. `history` listed nothing, named nothing as unsearched, and exited 0. With no cache it was right.

## The cause

A host searches its frames with the same assembler as a replay does. That joins a body's parts to their head if the body ends within 250 ms *of waiting*, and counts any other gap as 1 ms, so that a stalled machine does not cut bodies. Frames have no waits. So to a host a stall of 70 s was 1 ms: the body was whole, and the hit was at its head. `history` replayed the head's segment and its two neighbours. The replay took the body apart, as it should, and the text ended in a segment that nobody had fetched.

Plain text escaped this only because a whole body also reports the parts that hold it. Even then the silent segments between them were not fetched.

## Options

| Option | Against |
|---|---|
| Count real time in a host's assembler | Two assemblers would still have to agree on where a body is cut, and a paused machine makes them differ |
| Put waits in the frames | More bytes on the live path, and old frames lack them |
| **A hit spans every event by which its content passed** | A few more segments are replayed for a slow body |

The last needs no agreement: wherever a replay cuts the body, all its parts are in segments that were fetched. A hit that spans over 250 ms is exempt from the bound on hits for each frame.

## What else it showed

- A reply can stall before its first write. Its bytes then have no event at all between the head and that write, so the span must run to the write.
- A replay keeps the last bytes of only 64 messages. On a busy server, a stalled body's first piece was forgotten, and an encoded text across the stall was missed by `find` too. Its next part is now named as unsearched if it may end the text.

Tests: `edges_test.go` in `internal/query/inspect`.

## A related fault in `diff`

`diff` chose "messages to the outside" by each record's own marks. A call whose tag was lost live has none, and the same call in a rerun has a peer. So it was in one transcript and not in the other, and was listed as gone. The links decide now: a message that either run links to a recorded process is not to the outside. This cause was found by reading, from the output on an outside application, which was not run again; `TestACallToARecordedProcessIsNoMessageToTheOutside` has those records.
