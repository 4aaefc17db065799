# W2: a program that needs the dynamic loader is sealed, and does not replay

State: fixed

**How it showed.** A service that imports purego was built, recorded and sealed. Its replay exited 5, and called the window damaged.
**Cause.** The build looked only for cgo. `//go:cgo_import_dynamic` makes the linker emit a dynamic binary without it.
**Fix.** The build checks what the linker wrote, and gives a program that needs the loader a [library-only build](../library-only.md), naming its libraries. That covers linker flags too, which a search of the source for the directive would not.
**Test.** `TestWhatCannotBeExactGetsALibraryOnlyBuild` in `internal/instrument`
**Cost.** Such a program is compiled twice. One that 0.5 built is still sealed, and still fails to replay with exit 5.
