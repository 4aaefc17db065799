# N-blocking-read-fails: a socket that was made to block gives `EAGAIN`

State: fixed

**How it showed.** A program emptied a connection, cleared `O_NONBLOCK`, and called `read`. It got `EAGAIN`, where the stock build waits.
**Cause.** The runtime remembers that a socket is empty, and answers its next read without asking the kernel.
**Fix.** It forgets that of every descriptor when `fcntl` makes one block, since duplicates share the mode.
**Test.** `TestSocketsAnswerAsInStockGo/madeblocking` in `test/conformance`
**Cost.** One more failed read for each idle socket that is read after such a call (reasoned).
