# G10: the shim takes the numbers of closed standard descriptors

State: fixed

**How it showed.** Prints failed, and a daemon that redirected its output never heard SIGTERM.
**Cause.** The shim opened its descriptors before the runtime put `/dev/null` in their place.
**Fix.** The shim does that first.
**Test.** `TestClosedStandardDescriptorsBecomeDevNull` in `test/conformance`
**Cost.** None.
**Checked.** The change was read for siblings, and its case was run again and passed.
