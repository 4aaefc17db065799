# A line that was printed just before an exit was left out

State: fixed

`TestProgramsBehaveAtTheMessagesLevel/signals` once found 20 bytes fewer in the regenerated output than in the live one.

On all cores a write is recorded, made outside the driver, and then settled in a second turn. An exit on another thread could take the lock between the last two steps. The agent then marked the write `Unmade`, though it had been made.
That cause was found by reading the code.

The writer now notes its result without the lock, as soon as its call returns. An exit waits up to 100 ms for such calls, and settles them.
`TestAnExitSettlesAWriteWhoseCallHasReturned` stages it.
