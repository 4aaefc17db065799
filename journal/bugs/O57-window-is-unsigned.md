# O57: a window's folder has no signature

State: open

**Found by** a review of the limits that the documents admitted.

**How it shows.** A window whose contents and hashes were changed together passes as sound.

**Cause.** Its hashes guard against damage, and nothing ties them to the fleet.

**Why it is open.** Keeping the signed seal in the window is not enough. A seal names time and no chunks, a window names its chunks by other hashes than the recorders' keyed ones, and its tables are computed by the client. Its reader also has no authority to check a signature against. That needs a new format for both seals and windows. These designs were only reasoned about; none was built. To be sure of a window, pull it again.

**Test.** `TestKnownIssueAWindowThatWasAlteredConsistentlyIsBelieved` in `internal/window`.
