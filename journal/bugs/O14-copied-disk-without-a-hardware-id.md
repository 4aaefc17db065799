# O14: a copied disk ends the original's boot if the hardware's id cannot be read

State: fixed

**Found by** reading [D4](D4-two-hosts-with-one-name.md).

**How it shows.** A copy of a machine's disk boots elsewhere, and names the original as its own earlier boot. If the original is silent, time is sealed without it.

**Cause.** Machines were told apart only by the firmware's id, which only root may read.

**Fix.** An agent that cannot read that id uses the addresses of the machine's network cards. It ends an earlier boot only if the data folder notes one of those that it reads now. With nothing to compare, both boots are awaited.
A virtual interface's address does not count, since containers on two machines often have the same. An agent notes the hardware at every start, so one that was upgraded has done so before its machine restarts.

**Test.** `TestADiskThatNamesNoHardwareEndsNoEarlierBoot`, `TestMachinesWithNoReadableHardwareAreNotAlike` and `TestAnUpgradedAgentNotesItsHardwareBeforeTheNextBoot` in `internal/host/agent`.

**Cost.** An agent that sees neither, as in a container with a network of its own and no root, needs `hosts remove` after its machine has crashed. So does one that comes back with none of its cards' addresses. The units in `deploy` use the host's network.
