# W8: nothing names the library whose generated code keeps a service from being exact

State: fixed

**How it showed.** A service that uses sonic built without a word, and never replayed. The only reason given was a call of `mprotect`.
**Cause.** No checkpoint describes an executable mapping, and the driver cannot tell who made one.
**Fix.** The process records at the messages level, and `reprise build` names the libraries that are known to generate code, with a way round each.
**Test.** `TestTheBuildNamesALibraryThatGeneratesCode` in `internal/instrument`
**Cost.** A line on stderr, even if the service never runs that library's compiler.
