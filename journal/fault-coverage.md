# Whether a fault reaches all that it names

## The problem

A fault fires in the receiver, which knows the sender by a tag. Datagrams through NAT, requests with no header, and streams that began late had none. The fault was accepted, and spared them.

## Options

| Option | Result |
|---|---|
| Act in the sender | It knows who it is, but not who receives, so `to` would be the guess. Not built. |
| Hold unidentified input until agents have identified it | That takes a summary and a notice, 2 to 3 s, and would fall on every outside client too. Not built. |
| Refuse if the sender and the receiver each have any untagged traffic | Refuses for every service with a database and a health probe |
| Refuse on equal fingerprints alone (the branch `faults-datagrams`) | Refused good faults, and said nothing where a proxy changes the bytes |
| **Three answers: complete if either half is absent, failed if they match, and otherwise unknown** | |

Each end knows its own half for certain, so "complete" never rests on a sample. Sampling only decides between the other two.
A database and a health probe give "complete", since a stream that begins with neither HTTP nor TLS cannot become a call.

By reading, the branch refused good faults because a `duplicate` fault's second reading of a datagram had no tag, and matched the sender's tagged write. That reading now names its sender, and a write whose reader is known is not reported.
A few datagrams also come untagged while a port opens, so calls and datagrams that all passed within 2 s refuse nothing. They do fail a fault that is in force.

## Who judges

The command judges before it posts. After that each agent judges its own processes' input once a second, against the flows of the senders that faults name.
A wrong guess: that agents hear each other's receipts. They do not, since that would cost the square of the fleet. The senders' flows have a notice of their own, which costs that only while a fault names many hosts that have untagged traffic; it was not measured.
Times are thus needed only in the receiver's agent. With them in the receipts, every host that has a database would post one each second.
A failed fault stays in force, since equal bytes by chance must not end a fault that works.

## Bodies

Holding the socket would hold other senders' streams on HTTP/2. So the hook asks the port as the body is read, with `BodyPlace`, and a partition is the answer.
It asks at most once in 5 ms, by the time of the last event, so a body that comes with its head costs no event. A long body's tag has its sender's names, since it may outlast the plan.

## What is left

- The form is assumed to survive: a program that turns datagrams into calls, or a broker, is an outside peer, and what it sends is its own.
- A message that left before its sender heard of the fault has a tag with no names, and passes.
- To fire, and not only to fail, agents would give a matched pair's names to the receiver. That needs [confirmed links](small-logs.md).
- [A tag with no names](bugs/N-early-tag-passes-a-fault.md) and [a rerun's report](bugs/N-rerun-forgets-unknown-peers.md) came later.
- To fire, and not only to fail, agents would give a matched pair's names to the receiver. [Claims](small-logs.md) could carry them, if they covered raw streams.
