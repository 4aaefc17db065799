# N: a history never asks a host that was removed

State: fixed

**Found by** counting the processes that a history replayed, on a fleet that had lost a host.
**How it showed.** Beyond the story's own time, the host was neither searched nor named, so a miss went unreported. Within it, all of its segments were replayed, with all their senders.
**Cause.** The roster gives a removed host no time at all, and the scan asked only the hosts whose time overlapped its own.
**Fix.** Such a host may have run until it was removed. It is asked, and is then treated as any silent host.
**Test.** `TestAHostIsSearchedOrNamedUntilItWasRemoved` in `internal/store/catalog`.
