# TB5: a rerun passes through a cut link, or keeps it slow

State: fixed

**Found by** a test of reruns across clusters, against the same delay made live.
**How it showed.** A delayed call crossed a link that was holding others, for a false `absent`. In TB6, one that came after the link had healed took as long as the held one, for a false `persists`.
**Cause.** A message borrowed the latency of the nearest recorded one, whatever had become of the link since.
**Fix.** An outage is a time in which a link held bytes for 0.5 s and passed no others. It may have begun at the last trip that passed. A message with a borrowed latency is a guess if it is sent then, or if it borrows a held one's. A bound of 0.1 s would have taken each starved reader for an outage.
**Test.** `TestALatencyThatTheRecordingDoesNotShowIsAGuess`.
**Cost.** A reader that is alone on its link, and reads 0.5 s late, looks like an outage.
