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

## NAT

The table pairs such a connection's ends. `Life.AsLinked` presents its events as if it had been tagged and every tag lost, which the model already handled. Counts of bytes must first bear out every link (`pairConnections`).
The events given to the process stay as recorded, since its memory holds their fields.

## What is not done

- gRPC and HTTP/2 proxies, and TLS to a proxy, give a guess. Requests could be passed as messages: a new h2c connection to the server, and replies to the client in literal HPACK, with its stream id from the Send.
- A reply is passed on once it is whole, so a streamed one never is. Headers that the proxy adds to replies are lost.
- `simkernel/untagged.go` and `redial.go` still match addresses, for connections that the table does not pair. That only finds guesses and avoids serving a request twice.
