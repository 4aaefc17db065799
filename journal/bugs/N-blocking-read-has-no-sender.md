# N-blocking-read-has-no-sender: a blocking read of a socket is concurrent with its write, and is not searched

State: fixed

**How it showed.** A service set a socket to block. `why` said `concurrent` of the write that was in flight and its read, and `find` silently listed only the sends.
**Cause.** A worker thread's read is recorded as a system call and takes no tag. The write named its reader, so it was no way out either.
**Fix.** Such a read counts as one whose tag was lost, for `why` and `order_uncertain`. A search names it as not searched if it holds the text.
**Test.** `TestAWriteIsNotConcurrentWithItsBlockingRead` and `TestTextInABlockingReadIsNamed` in `internal/query/inspect`
**Cost.** The log does not tell a socket from a blocking pipe or a slow file, so `why` also says `unknown` after a read of one (reasoned).
