# N: an injector's certificate can make `fault clear` do nothing

State: fixed

**How it showed.** A notice under the key of `fault clear`, with the largest time and no end, stood against every later one. A fault that was applied at nearly the largest time made the command's own times overflow. The command reported success, and the faults stayed. Recorders store such notices, so revoking the certificate did not help.
**Cause.** Recorders checked only that an injector's bulletin could be parsed.
**Fix.** They refuse a bulletin with a time over 200 years ahead or a fault that begins before it is applied, and one under that key whose time is later than the one that it clears through. Within that bound an injector can still put off later faults, which is harmless to services.
**Test.** `TestAnInjectorCannotKeepFaultsFromBeingCleared` in `internal/store/recorder`
**Cost.** None.
**Checked.** By reading only: what `fault apply` and `fault clear` of 0.3 post passes the check, and no notice that passes it outranks a later clearing.
