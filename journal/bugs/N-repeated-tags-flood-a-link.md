# Repeated tags flooded a link, and kept it congested

State: fixed

**How it showed.** The production profile ran with 240 processes on six machines. After a host was lost, 30% of its requests went unanswered, and one machine's hosts stored nothing more.
Four minutes after the load had ended, pairs of idle processes were still sending each other up to 20,000 datagrams a second, at a quarter of a core each.

**Cause.** While TCP retransmitted, a stream repeated all its unacknowledged tags, up to 256, every 10 ms. TCP backs off, and this did not. A few such processes filled a machine's link.
That made more streams retransmit, and theirs kept it full.

**Fix.** A stream waits 10 ms between repeats for each tag that is stuck in its whole process. So a process repeats 100 tags a second, after one first round for each stream. A single tag is repeated as often as before.

**Cost.** After a long cut, more bytes arrive before their tags. Those reads keep their payloads, and are paired when a window is written.

**Test.** `TestTagsAreRepeatedAtABoundedRate` in `internal/shim/live`. Before the fix, its two streams repeated 1,196,002 tags in 30 s. It allows 3,400.
