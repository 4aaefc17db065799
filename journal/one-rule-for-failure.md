# One rule for a failure on a worker

**The problem.** A command ran on a worker in five ways, with four rules for what followed a failure. A leader's was retried here unless the window was large. A delegated command's was retried only if the window had been fetched, and a history's or a step's never.
Under all of them, the dealer took an error for the task's own unless it was on a list: an errno, a network's error, damage. Cases with a cut link (SB4, SB5), little memory (SB3) and a flipped bit (SB10) each had an error that was not on the list, or a failure that was no error.

**The decision.** The list is turned round. Every failure is the machine's unless it is marked as a mistake in the question. The dealer tries one more worker, or all of them if the error is a disk's or a network's, and then runs the same task in its own process.
Leaders are ordinary tasks, of which two workers at most are tried, since each has tried all the others. One that has failed leads nothing more for that command: in SB5 each waited a minute for chunks that it could not reach. `cli/onworker.go` is the one way in.

| Option | Why not |
|---|---|
| Add the new errors to the list | It would miss the next: a killed sandbox, a processor's feature, an archive's credentials. |
| No error is final on workers, with no exception | A mistyped event, or `next` at the end of a log, would order and fetch the window on the engineer's machine. So `task.Mistake` stays, for misuse, an absent event, an expression and a step. An error that nobody has marked only costs time. |
| After a failure, run the command as `--local` would | Output that a worker had streamed would be printed twice. The same task in this process has its output checked against that. |
| Try every worker for every error | A true refusal would be met once for each worker, and each would fetch the window. |
| Have the command judge a worker's partial plan by its gaps | A lost host gives gaps too, in every window at full size, and each history would be told three times. Only the worker knows that it could not read a group, so it fails. |

**Room.** The command's machine is the last resort only if it can be. A refusal for memory says how much is needed, and the task then goes only where that is free. For a large window the command estimates 4 kB of memory and 40 kB of disk for each process-second, from the figures in [whole-windows.md](whole-windows.md). Without that room the worker's failure is the answer, with a note.

**What it costs.** A true refusal, or true damage, takes three attempts where it took one or two. Nothing that succeeds is slower.

**Left as it was.** A story's reruns return a failure as a result, and are then made here at once. That keeps the rule, and spares sending the stores' backups to a second worker.
