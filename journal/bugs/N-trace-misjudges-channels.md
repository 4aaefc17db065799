# A trace misjudged three uses of channels

State: fixed

| Use | What went wrong | Now |
|---|---|---|
| A worker starts on demand, takes one more job, and exits when idle | One take looked like a worker's offer, so the second request's call went to the first | Only a goroutine that holds a job can be offering itself. Where that leaves doubt, the calls are uncertain. |
| A ticker's loop drains a channel | All its later output went to the last job | The next tick ends the job, and the loop's own calls are uncertain |
| Background work takes a pooled connection | The connection was taken for a job of the request that had left it | A value that is given back is never a job, nor one that is tried for in a channel of which half come back |

`TestAWorkerThatStartsOnDemandTakesOneMoreJob`, `TestATickersLoopDoesNotWorkForTheLastJobThatItDrained` and `TestBackgroundWorkBorrowsAConnectionThatARequestLeft` failed before the fix.
