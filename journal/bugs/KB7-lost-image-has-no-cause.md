# KB7: an image was lost, and nothing said why

State: fixed

**Found by** a replay of an overloaded run, in which 4 of 600 processes lacked an epoch's image.
**How it showed.** Two epochs were joined, and the replay took twice the memory. No event was lost. A process's second segment has since been made to wait for its first, so the memory is that of one.
**Cause.** Not known for that run, whose data is gone. Every loss was stored as "its image was never finished", since a writer that failed removed its file. An image that an overloaded agent has yet to store when a window is pulled joins two epochs too, and is the likeliest cause: that run had no memory limits, and a fork fails only for a lack of memory or of process ids.
**Fix.** A writer that gives up empties its part file and leaves the cause there (`abi.LostImage`): no fork, no copy of the binary, no allocation from the agent, or no room. A part with no cause had its writer killed. The agent stores that in the summary, in the image's place, and logs it. So a joined epoch with no such line was only late.
**Test.** `TestALostImageHasTheCauseThatItsWriterLeft` in `internal/host/hostdir`; `TestAWriterThatGivesUpLeavesTheCause` in `internal/shim/live`.
**Cost.** One page for each lost image, until the agent has read it.
**Not known.** That run's loss has not been seen again, so it stays among the known issues.
