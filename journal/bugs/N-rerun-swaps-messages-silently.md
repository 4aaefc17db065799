# N: a rerun swaps two messages that the change did not touch, and does not say so

State: fixed

**How it showed.** Two requests that came close together were handled the other way round after a delay of 1 µs, and so got each other's values of a shared counter. Nothing was listed.
**Cause.** The model's times are out by up to a millisecond or two. The documents said so, but no rerun said where it had mattered.
**Fix.** If a process reads two messages the other way round, and both are within 2 ms of their recorded times, that is stored as assumed, with its first event. Either order could have happened live. Messages on connections that the rerun made have no recorded times, and are not compared.
**Test.** `TestMessagesThatTheModelSwapsAreListed` in `internal/rerun/simkernel`
**Cost.** One more search of the recorded latencies for each write in a rerun. Reasoned.
