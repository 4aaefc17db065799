# O57: a window's folder has no signature

State: open

**Found by** a review of the limits that the documents admitted.

**How it shows.** A window whose contents and hashes were changed together passes as sound.

**Cause.** Its hashes guard against damage, and nothing ties them to the fleet.

**Why it is open.** Keeping the signed seal in the window is not enough. A seal names time and no chunks, a window names its chunks by other hashes than the recorders' keyed ones, and its tables are computed by the client. Its reader also has no authority to check a signature against. That needs a new format for both seals and windows. These designs were only reasoned about; none was built. To be sure of a window, pull it again.

**Why the puller's signature is no fix.** A window must open from its folder alone, on a machine with no config and no keys. A forger can make a fleet of their own with the same names, and sign with its client's certificate. That folder is then just what an honest pull from such a fleet gives, so no check of the folder alone accepts one and refuses the other. A reader who has the fleet's `ca.crt` could check a signature, but must still open the unsigned windows of 0.1 to 0.8, so a forger leaves it out. A fix needs the reader to name an authority and to demand a signature, which is a new option.

**Test.** `TestKnownIssueAWindowThatWasAlteredConsistentlyIsBelieved` in `internal/window`.
