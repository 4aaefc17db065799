# S3: a sealed window held sends whose deliveries were before its start

State: fixed

**How it showed.** One site was cut off, and restarted with its clocks 120 s ahead. Its writes were read in holes of 30 s, and sealed two minutes later.

**Cause.** A cut-off cluster founded its own time on its wall clocks, and nothing compared one cluster's time with another's.

**Fix.** A minority never founds a time before its last cut, nor over 40 s after it. A cluster that sees another's cut over 15 s ahead, or that leaps to catch up, records that time in its manifest as a hole; a reader makes the same comparison.

**Test.** `TestTimeInWhichClustersDisagreedIsAHole` in `internal/seal`, `TestAPublisherNotesThatClustersDisagreed` in `internal/store/publisher`, `TestACutOffClusterDoesNotGuessATimeFarFromItsLastCut` in `internal/fleettime`

**Cost.** Sealed time: all of the disagreement, and as long again as the lead (reasoned). See also A3.

**Checked.** Pausing all of one cluster's recorders for 22 s, and restarting another's, was not mistaken for a disagreement about the time.
