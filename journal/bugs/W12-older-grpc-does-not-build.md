# W12: a service on an older grpc-go could not be built

State: fixed

**How it showed.** `reprise build` refused grpc-go before v1.81, and x/net's HTTP/2 showed only as reads and writes.
**Fix.** [Hooks for each shape of a library](../library-hooks.md), and a build without them where none fits.
**Test.** `TestRPCHooks` and `TestALibraryThatTheHooksDoNotFitIsBuiltWithoutThem` in `internal/instrument`
