# A trace asserts only what it sees

## The problem

[The rules](trace.md) gave each call to a request, and a call in the tree was presented as a fact. Every tester since has found a program that breaks a rule: a short-lived goroutine that drains a list, a worker that takes twice from a second list, an unrecorded producer of equal bytes. Each fix was one more rule, with counterexamples of its own. Three were left that no rule could fix, because the true program and the false one leave the same notes.

## Options

| Option | For | Against |
|---|---|---|
| More rules | Cheap, one at a time | Cannot end the class. In the generated programs below, the rules draw 656 calls under the wrong request. |
| Label each allocation with its request in a replay, and ask whose objects a goroutine's frames hold at a call | Sees through shared memory | Still a guess for batches and caches; a replay would be several times slower. Not built. |
| Show only what is proved | Never wrong | A quarter of the spans are left: 2,258 of 8,808 in `TestTracesEqualTheServicesOwnLogs`, whose program hands work over on purpose. All the rest were in the right place. |
| **Draw the rest in place, and mark it** | Loses nothing, and says nothing false | More marks, and one more caveat for each process that has workers |

## The invariants

1. A span is certain only if its parent's own handler made it, or a link, a `traceparent` or a record's id joins the two.
2. If a process makes a call after a request has arrived, and that is proved to be no request's, the request's trace has the call or a caveat that covers it.

The proof is one field, `goroutine.serves`. A delivery sets it, and no rule does. So a wrong rule can misplace a marked span, and cannot make one certain. The second invariant is a search of two sorted lists, with no rule in it either.

A handler can itself drain a shared list. Its calls are then certain in its own trace, which is why the manual says *made by* and never *made for*. The request whose job it did is told only if it waited for that handler. Listing every other handler's calls as possible would put a caveat on every trace of every busy service, and tell nobody anything.

A consumer has no reply to mark the end of its work, so even the goroutine that read a record proves nothing. Its calls rest on `message`.

## What was measured

`TestCertainSpansAreProvedAndNoCallIsLeftOutSilently` generates 300 programs that pass jobs by `go`, by channels and through a list, and put them aside at random. Of their calls, 8,795 were certain, and each had been made by its handler. 656 were drawn under another request, all marked. 1,587 were in no tree of their own request, and all had a caveat. Before, the 656 were stated as facts.

On the real program of `TestTracesEqualTheServicesOwnLogs`, all 1,030 traces still equal the services' logs. 2,258 spans are certain; 1,575 rest on a goroutine, 1,630 on a channel, and 3,345 on their parent.

## What went, and a wrong guess

The rules for consumers of several lists (siblings, lists that are asked once, lists for one job's reply) are replaced by a stack: a record stays in doubt until its own list, or an outer one, gives another. The commands' lists of asked queues went with them. A worker that serves two lists in turn now has the second's calls named and not drawn.

I expected the stack alone to do. On the real program it left a consumer that had read a backlog once with all its later jobs in doubt, which is the very case that the deleted rule was for. One line of it is back: several records at once, from a queue that is never read again, begin no loop. It can only move a call from the list into the tree, since the second invariant covers the backlog's requests.

## Traps

- `Tracer.Origin` gives the likeliest cause, as it always did. It sorts a verdict's story, and nothing that makes a verdict sound may rest on it.
- The second invariant reaches only as far as the process is replayed, which is at least 5 s past the request in a whole window. Work that waits in memory for longer, with no timer or goroutine to show it, leaves no sign, so a trace of a large window [says that it stops there](bugs/KB96-work-that-waits-in-memory.md).
