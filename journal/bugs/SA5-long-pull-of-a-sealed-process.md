# SA5: a long pull of a sealed process is refused

State: fixed

**Found by** a test of the core.

**How it showed.** A host was lost, and over five minutes later a service started elsewhere. `windows --process` called it all sealed, and `pull` blamed the lost host.

**Cause.** In a page with no match, any absent host may have run one. Each page decided that alone.

**Fix.** The pages share the processes that they find, and their hosts. If one was held back for want of a name that a later one has, the span is judged again, here or on workers.

**Test.** `TestASelectionIsMatchedOnceForItsSpan` in `internal/store/catalog`.

**Cost.** Such a span is judged twice.
