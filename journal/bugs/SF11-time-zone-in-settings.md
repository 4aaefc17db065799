# SF11: `time_zone` in `settings` stopped the copy

State: fixed

**Found by** a trial of the stores' ordinary settings and drivers.

**How it showed.** The rerun exited 1 with "unknown variable", or with "the server hung up" for a named zone.

**Cause.** Each variable became an option, and some options have other names. A copy from a dump has no tables of zones.

**Fix.** Those names are translated. A named zone with a dump is refused with its cause and remedy, but for UTC.

**Test.** `TestSettingsHaveTheirVariablesNamesAndBindInSimulatedTime`.

**Cost.** None.
