# TG3: a host that restarts drops out of a selection

State: fixed

**Found by** a test of the core.

**How it showed.** An agent died while its service went on, and `pull --process 'booking-*'` was refused. Once the machine had restarted without that service, the same pull exited 0 without it.

**Cause.** A host counted as known once the evidence had any summary of it, and the look-ahead found one of its new boot.

**Fix.** What a host ran is known by machine. The last summary of each that fell silent before the evidence begins is read, by the date that the manifest gives. That also covers two machines of one name.

**Test.** `TestAHostThatRestartsStillStandsInTheWayOfWhatItRanBefore` in `internal/seal`.

**Cost.** One more listing for each such machine.
