# O16: an effect can be stored before a cause that passed outside the record

State: fixed

Nothing false is said. No design can end the rest, which is [a limit of order](../../docs/order.md#two-limits).

**Found by** a review of the limits that the documents admit.
**How it shows.** A client asks two hosts in turn. In one run of six, 51 of 3,000 steps were stored out of order.
**Cause.** An exchange that takes 40 ms out and 1 ms back has the same readings as one that takes 1 ms out and 40 ms back, between clocks that are 39 ms further apart. Two events 2 ms apart then have opposite orders, and equal logs.
**Tried.** Measured bounds, which order every cause that is slower than the exchanges; see [clock-bounds.md](../clock-bounds.md). No function of the logs is right for both runs above. Tagged messages and kernel timestamps would narrow the doubt, though not in that example, since tags cross the same lopsided link; neither was built. Only holding each output for the width of the bounds would end it, which breaks the limit of 2 ms.
**What is said.** Such an event is marked. `check` calls a window closed only under recorded messages.
**Test.** `TestACauseThatIsFasterThanTheExchangesIsNeverProvedToFollowItsEffect` in `internal/clockbounds` shows that the estimate is wrong, and that no watermark repeats it. `TestKnownIssueACauseThatIsFasterThanTheExchangesIsStoredAfterItsEffect` demands the right estimate.

**One case was not of that kind.** The soak's `TestAFleetThatFillsItsOneCore` once found an effect stored 1 µs before its cause, in a run-up, on one machine. The cause had passed through a proxy and a process that has no events in that part of the window.
Both events were marked, and `why` said `unknown`.

A model of run-ups on one clock then showed a way. A raise is passed on through a process whose log begins later only while the logs are in doubt, and for a window that looks back a full 5 s the doubt ended where the last log began.
A message that was sent before that and read after it passed no raise on: 819 of 20,000 seeds had an inversion, and none did with the doubt kept up. It now lasts until a second before the earliest stamp that could rise past the window's start.
That leaves a message that takes about 4 s, and a window with a blind or unmeasured clock; such events are still marked. That this was the soak's case is likely, and is not proved.
`TestOnOneClockEveryCauseInARunUpIsStampedFirst` in `internal/pairing` is the model.
