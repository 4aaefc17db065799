# O16: an effect can be stored before a cause that passed outside the record

State: fixed

Nothing false is said. No design can end the rest, which is [a limit of order](../../docs/order.md#two-limits).

**Found by** a review of the limits that the documents admit.
**How it shows.** A client asks two hosts in turn. In one run of six, 51 of 3,000 steps were stored out of order.
**Cause.** An exchange that takes 40 ms out and 1 ms back has the same readings as one that takes 1 ms out and 40 ms back, between clocks that are 39 ms further apart. Two events 2 ms apart then have opposite orders, and equal logs.
**Tried.** Measured bounds, which order every cause that is slower than the exchanges; see [clock-bounds.md](../clock-bounds.md). No function of the logs is right for both runs above. Tagged messages and kernel timestamps would narrow the doubt. Only holding each output for the width of the bounds would end it, which breaks the limit of 2 ms.
**What is said.** Such an event is marked. `check` calls a window closed only under recorded messages.
**Test.** `TestACauseThatIsFasterThanTheExchangesIsNeverProvedToFollowItsEffect` in `internal/clockbounds` shows that the estimate is wrong, and that no watermark repeats it.

**One case is not explained.** The soak's `TestAFleetThatFillsItsOneCore` once found an effect stored 1 µs before its cause, in a run-up, on one machine. The cause had passed through a proxy and a process that has no events in that part of the window.
Both events were marked, and `why` said `unknown`. The earlier one seems to have been raised, and the raise not passed on through the absent process. That is not proved, and nothing reproduces it yet.
