# Q6: reprise build turns cgo off silently

State: fixed

**How it showed.** A program with mattn/go-sqlite3 built, and failed at run time.
**Cause.** The build was refused only if `CGO_ENABLED=1` was set, or if it failed.
**Fix.** It gets a [library-only build](../library-only.md), and until 0.6 was refused, whenever `go build` would use cgo outside the standard library. `CGO_ENABLED=0` says that the service works without.
**Test.** `TestWhatCannotBeExactGetsALibraryOnlyBuild` in `internal/instrument`
**Cost.** One `go list` for each build.
**Checked.** 0.1 builds the test's package without a word, and this version refuses it.
