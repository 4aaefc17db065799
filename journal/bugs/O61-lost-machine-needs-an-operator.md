# O61: after a machine is lost, no time is sealed as a whole until `hosts remove`

State: partly fixed

**In 0.8.** On Kubernetes the controller removes a host once its node is deleted. systemd and `self` have no witness of a machine's death.

**Found by** a review of the journal.

**How it shows.** A machine dies, or restarts without its data folder or [with no identity](O14-copied-disk-without-a-hardware-id.md). Later time is partial until someone runs `hosts remove`. Other hosts' processes can be pulled with `--partial` or `--process`.

**Why no fix is possible.** A dead machine and one that is cut off, and still writes to a database, are both silent. A lease would seal without either, as `remove_after` did in 0.5. A new machine of the same name or address proves nothing of the old one ([D4](D4-two-hosts-with-one-name.md)).
Either rule trades this refusal for a false seal. Only the platform knows, and its termination hook can run `hosts remove`.

**Test.** `TestKnownIssueALostMachineIsAwaitedUntilItIsRemoved` in `internal/seal`.
