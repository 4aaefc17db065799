# A rerun across proxies and NAT

## The problem

Each side of a proxy had the other as an outside peer, and played its script. A delayed request did not delay its reply, so no timeout or retry could happen.

## Options

| Option | Result |
|---|---|
| Keep the scripts, and hold each read until the other side has made its write | Not built. A cure changes the reply and a retry is a new request, so nearly every rerun that matters would end in a guess. |
| Run the real proxy | Its configuration and state are not recorded, and it does not run in simulated time. |
| **Chosen:** model the proxy at the level of HTTP/1 messages | With nginx, with and without a pool of connections, the reruns of `test/verdicts` agree with the same delays applied live. |

## The design

A header links a client's Send to a server's Deliver, which gives a **hop**: the request as sent, as passed on, and both latencies. A request in the rerun is matched to its own hop by its bytes.
A new one borrows the nearest hop of its route, and that hop's rewriting of path and headers. Each goes to the server on a new connection, so the proxy's pool need not be modelled. Outside clients' requests that shared those connections are made again on new ones.

**All of a proxy's clients and servers leave their logs together.** Letting each leave when the change reached it needs a case for every mix of the two states, in both directions. Leaving together needs only the hops that are on their way at that instant (`hop.takeOver`).
The cost is that timing is modelled in processes that the change might not have reached, which the controls cover. Until then, a read from a proxy waits for the floor, or a client could read in step the reply to a request that had just been held.

**Replicas.** Treating every choice as a guess would spoil any rerun under load. So the main run is sticky, the alternative run moves each new or reordered request to another replica, and they must agree.

**The proxy's own timeout** cannot be known unless the recording shows it. Calling every longer wait a guess would make every useful delay inconclusive. It is a premise that the verdict states, up to 15 s.

## HTTP/2 and gRPC

Streams are passed frame by frame. The model is the only writer to each process from then on, and does not compress its headers, so it needs no state of the real proxy's.

The difficulty is reading what the process writes: its headers refer to a table that is older than the checkpoint. Passing calls on from the Send events would lose metadata and deadlines, and finding the table in memory would tie Reprise to one library's layout.
So a replay shows each header in plain as it is compressed, and `httpwire.Headers` learns each old entry at its first recorded use. That needed one more hook in gRPC's writer, so gRPC services that were built by 0.5 get a guess.
The first run was all `inconclusive`. `grpc-timeout` differs by microseconds in a rerun, and now and then equals an old entry that no recorded call used. That one field is now taken from the recorded call.

## NAT

Where only the server's address is translated, the table pairs the connection's ends. Where both are, it does not, and the header makes NAT a proxy. `Life.AsLinked` presents its events as if it had been tagged and every tag lost, which the model already handled. Counts of bytes must first bear out every link (`pairConnections`).
The events given to the process stay as recorded, since its memory holds their fields.

## What is not done

- TLS to a proxy, and a proxy from one version of HTTP to another, give a guess. So does a stream that began before the checkpoint: its two sides' bytes would have to be lined up by the links of its items.
- `simkernel/untagged.go` and `redial.go` still match addresses, for connections that the table does not pair. That only finds guesses and avoids serving a request twice.
