# The last write of a killed process

## The problem

A write is recorded just before it is made. A SIGKILL can fall between the two, or after the write and before the process can say so, and the log looks the same either way.

We first left it at a warning: a write that an unannounced death follows was marked as doubtful, and still printed. Then an hour under faults, with 1,303 strikes, lost one window in three to it: the replay printed
a line that was not in the live file. The benchmark was right to count that. An engineer who reads "booked" in a replay believes it.

## Options

The figures are from `TestAProcessKilledAsItPrintsReplaysJustWhatItPrinted`, which kills 40 processes that do little but print. It ran once for each losing row, on a busy 32-core machine.

| Option | Replays unlike the live file | |
|---|---|---|
| Print the doubtful line, and warn | 10 of 40 had a line too many | What we had. It could not mark a write whose kill lay beyond the window's end |
| Mark every write that ends a window (efcac01) | | We guessed that a clock reading nearly always follows a write. It does not: nearly every quiet process was marked |
| A word in the ring says which write is under way; leave that one out | 12 of 40 had a line too few | A fatal signal is acted on as the system call returns, before the word can be cleared |
| Have the kernel leave the evidence, with `sendfile`'s offset or an io_uring completion in the ring | not built | `sendfile` refuses a file that is opened to append, and containers forbid io_uring |
| **That word, and the agent looks in the file** | **0 of 120** | Costs two stores a write, and an `lseek` for each output to a file |

## The choice

Before an output to a regular file, the shim notes the file and where the bytes will begin. An agent that takes a record whose write is still under way reads that many bytes there, and compares their checksum with the record's.
If they differ, or there is no file to ask, it flags the record. The flag is in the log, so every window and every part of one agrees, wherever it ends. A later event, or a reader, clears the doubt.

Whatever stays doubtful is left out of `NAME.out` and quoted beside it. A line too few, which is owned up to, misleads less than a line too many. That is the case for output to a pipe, as under a container runtime.

Our wrong guess was that a mark of "made" would only narrow the gap, and so was not worth a store. It does only narrow it. But it also tells the agent *which* write to ask about, and that makes asking cheap.

One trap: the next life of a killed process may print the very same bytes at the very same place. The rings say where each life's output began, so the agent does not take those for the dead one's.
