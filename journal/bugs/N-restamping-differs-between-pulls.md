# N: two pulls of one span, or a window and its parts, could hold different events

State: fixed

**How it showed.** In invented logs, `pull --part` kept a line that the whole window had restamped past its end, and took one that had risen past its start for run-up. So `merge` did not answer as a replay of the whole. A pull that returned as soon as its span was sealed could also differ from a later one.
**Cause.** Parts were not paired at all. The pairing reads the logs of the 250 ms after the cut, but only if they happened to be stored.
**Fix.** A part pairs the segments within 10 s of the window's two ends, and each process's last. It keeps the recorded stamps, but takes the corrected cut, and notes each process's first event that rises past the start (`enters`). A pull waits for the 250 ms after its span to be accounted for, until 6 s after the span's end. Past that, as when a host is lost just then, it goes on with what is stored.
**Test.** `TestAPartHasTheEventsOfTheWholeWindow` in `internal/query/inspect`; `TestAPullWaitsForTheLogsJustAfterItsEnd` in `internal/store/catalog`
**Cost.** Each part fetches and decodes the logs, though not the images, of two to five more epochs. A pull of the latest time can take 0.5 s longer, or up to 6 s if a host falls silent at its end (reasoned).
