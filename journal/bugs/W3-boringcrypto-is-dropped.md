# W3: BoringCrypto is dropped without a word

State: fixed

**How it showed.** With `GOEXPERIMENT=boringcrypto` and cgo on, the built service used Go's own cryptography, and `go version` still called it BoringCrypto.
**Cause.** The check for cgo passed over the whole standard library.
**Fix.** It now passes over only `net` and `os/user`, which are complete without cgo, and the build says how each will differ. BoringCrypto, package `plugin` and the tag `netcgo` get a [library-only build](../library-only.md), unless `CGO_ENABLED=0` asks for a build without them.
Counting `net` too would leave hardly any exact build on a machine that has a C compiler.
**Test.** `TestWhatCannotBeExactGetsALibraryOnlyBuild` and `TestTheBuildSaysWhatLosesTheCLibrary` in `internal/instrument`
**Cost.** One or two lines on stderr, unless `CGO_ENABLED=0` is set.
