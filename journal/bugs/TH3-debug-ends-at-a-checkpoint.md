# TH3: `debug` ended an opened window at the next checkpoint

State: fixed

**Found by** a test of the commands on opened windows.
**How it showed.** On a window from `open` or `history`, `continue` passed a breakpoint's request by: the process ended at its next checkpoint, and `debug` said that the window had no more of it.
**Cause.** It fetched only the event's segment, as `state` does.
**Fix.** It fetches that process's later segments too. With `--offline` it says that it went only as far as was fetched.
**Test.** `TestDelveStopsInAHandlerAndGoesOnExactly`.
**Cost.** `debug` first fetches the rest of one process's time, some megabytes a minute.
