# SE5: a library-only build could load no plugin

State: fixed

**Found by** a test of what runs inside a service.

**How it showed.** `reprise build` accepted a service that loads a Go plugin. The binary then refused every plugin, even with no agent.

**Cause.** A plugin must have the very packages of its program. The shim adds files to the standard library, and `-buildmode=plugin` was refused.

**Fix.** `reprise build -buildmode=plugin` makes a library-only plugin, whose messages and output are recorded. The build of a program that imports `plugin` says that it needs those.
Loading a stock plugin is not possible: it has the layouts of the standard library's types compiled in, and the hooks add fields to those.

**Test.** `TestALibraryOnlyBuildLoadsAPlugin` in `test/conformance`.

**Cost.** Plugins are built again with each release of Reprise, as with each of Go.
