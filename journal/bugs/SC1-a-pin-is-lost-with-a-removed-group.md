# SC1: a pin is listed as held after its group is removed

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** A group was drained and removed as documented. A pull of a pin's time was refused, while `pin list` said that it was held and exited 0.

**Cause.** `VerifyPins` dropped the error of the check that a pull begins with, unless some listed group lacked the pin. Nothing told the operator that the group was still needed.

**Fix.** `VerifyPins` reports that error, as the pin's `Problem`, and does not name the cluster as a holder. `settle` and `status` say what each draining group is needed for. A removal cannot be refused: it is an edit of a file, and a node that starts takes any config.

**Test.** `TestAPinIsHeldJustIfItPullsAsItFirstDid` in `test/deletion`.

**Cost.** `settle` and `status` read a draining group's pins. Pinned data is not moved, so the group stays for as long as its pins do.
