# N-package-declares-int32: a package that declares its own int32 does not build

State: fixed

**How it showed.** Go's `test/rename.go` failed with "int32 (constant) is not a type". 0.1 built it only because it gave that program no preemption check.
**Cause.** The file that is added to each package with such checks declares an `int32`.
**Fix.** In a package that declares that name, each check is a call of the runtime.
**Test.** `TestAPackageMayDeclareItsOwnInt32` in `test/conformance`
**Cost.** A call for each turn of a loop, in those packages alone (reasoned).
