# N: a service on a machine that was replaced under its name is left out

State: fixed

**How it showed.** An agent stopped cleanly, and a machine with another address joined under its name. A service then started on the first machine, and a recorder answered its start notice. Its time was sealed without it.
**Cause.** A notice was ignored if the host had joined since the farewell, though it was another machine that had.
**Fix.** The recorder looks at where the notice came from. If that is an earlier machine of the host's name, and not the present one, it is added as an incarnation that is fenced. Time is partial until `hosts remove` or `remove_after`. Machines that call from one address cannot be told apart ([D4](D4-two-hosts-with-one-name.md)).
**Test.** `TestAServiceOnAMachineThatWasReplacedIsAwaited` in `internal/seal`, `TestAServiceOnAReplacedMachineIsNotSealed` in `test/fleet`
**Cost.** That time stays partial even if the first machine's agent comes back (reasoned).
