# N: a rerun of a rerun gives two callers the same random numbers, or the same port

State: fixed

**How it showed.** By reading, and then in a test. A request that a rerun made up could share its random stream, or its bytes from `crypto/rand`, with one that the earlier rerun had made up. A new connection got the port of one that was still open.
**Cause.** All three followed from an event's number or a count, which start alike in every rerun.
**Fix.** Streams and bytes also follow from the hash of the window that is rerun. Ports that the window's sockets have are skipped.
**Test.** `TestARerunOfARerunMakesUpOtherThings` in `internal/rerun/simkernel`
**Cost.** None.
