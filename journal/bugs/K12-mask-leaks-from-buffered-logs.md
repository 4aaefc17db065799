# K12: `export --mask` leaks values from a buffered log

State: fixed

**How it showed.** A service that logs through a `bufio.Writer` had 11 card numbers of 3,000 exported in the clear from JSON, and 8 from text.

**Cause.** Each write was masked by itself, so a value whose name was in the write before it had no name.

**Fix.** Output is masked as a stream (`mask.Stream`), for each process and descriptor. Segments replay in no order, so the first 256 writes of each are held until the state that the segment before it left is known. Pieces of a raw connection are masked as a stream too.

**Test.** `FuzzASecretInAnyEncodingCutAnywhere` in `internal/query/export/mask`; `TestALineThatACheckpointCutsIsMasked` in `internal/query/export`

**Cost.** Reasoned: a line that is cut between writes loses all that follows its masked name. The first write of an output in a window is withheld unless it begins a log record. A body's later pieces (`more`) are always withheld.

**Checked.** Values of several lines, with a write for each, [got out](N-mask-misses-longer-names.md) in single quotes and in YAML lists. A line inside a quoted value that looks like the start of a log record still ends the hiding.
