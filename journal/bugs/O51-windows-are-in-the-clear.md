# O51: rings and windows are in the clear

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it shows.** Whoever can open a window's folder, an abandoned `.W.pulling` or a ring reads the services' memory with no key. Worse, `replay --logs` and `--verdict` wrote what the services printed, and the events of a divergence, to files that every local user could read.

**Fix.** New log files have the mode 0600. A verdict has 0640, since another user of the group may merge it. A window and an abandoned pull were already their owner's alone, whatever the umask, and a pull that fails names the folder that it leaves.

**Test.** `TestOnlyItsOwnerCanReadWhatAReplayPrinted` in `internal/replay`, `TestOnlyItsOwnerAndGroupCanReadASavedVerdict` in `internal/cli`, and `TestOnlyItsOwnerCanReadAWindowOrAnAbandonedPull` in `internal/window`.

**Cost.** A script that reads those files as another user needs a `chmod`.

**Why it is open.** Every command opens a window with no config and no key, and `record` has no keys at all. Encryption would change that, and the window's format. Deleting a failed pull would end its resuming. A ring can be opened only by its service's user, its agent and root, and encrypting it would put the key beside it. These designs were only reasoned about; none was built. `TestKnownIssueAWindowCanBeReadWithNoKey` shows what is left.
