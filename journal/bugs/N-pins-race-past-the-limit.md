# N: a client can pin the limit once with each recorder

State: fixed

**How it showed.** A client sent each recorder a different pin of 70 hours at once, under a `pin_limit` of 72. Each was stored, and then copied to the others.
**Cause.** Each recorder judged a pin by its own disk.
**Fix.** A recorder lists the pin as pending, reads what every recorder has pending or stored, and judges it with all of those. The confirmation of a pin is judged too, since another recorder may have removed it and given its room to another.
A peer that does not answer in 2 s is done without. So the limit is per side while recorders are cut off from each other, which a client cannot bring about. To refuse pins then could lose the windows of the very incident.
**Test.** `TestAClientCannotPinTheLimitWithEachRecorder` in `internal/store/recorder`
**Cost.** Reasoned: two calls to each peer for each step of a pin, and 4 s more for a pin while a recorder is frozen (measured: 5.1 s in all). Of two pins that race and fit only singly, both may be refused. Protocol: a topic `pins/pending` that can only be listed; an earlier recorder answers that it is empty.
**Checked.** Pins were added and removed with one recorder dead (0.1 s), and with one frozen. The recorder's own tests wait 15 s for a peer, so `TestAPinIsHeldWhileARecorderIsFrozen` in `internal/store/retention` now tries the real wait.
