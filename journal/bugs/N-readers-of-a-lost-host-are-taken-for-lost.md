# The readers of a lost host were taken for lost too

State: fixed

**Found by** repeating case SH1 on an overloaded machine, where the lost host's log ended inside the window.
**How it showed.** A replay on workers ran all 60 processes in one task, though only one host of 20 had lost its cache.
**Cause.** A host whose logs all stop short was taken for lost without being asked. Until their frames are uploaded, the logs of a lost host's readers stop short too.
**Fix.** Only a host that the window lists as absent is taken for lost, and only if at most three are. Any other is asked.
**Test.** `TestOnlyAFewAbsentHostsAreTakenForLostUnasked`. In fleets of 18 that lost a host inside the window, 12 and 15 processes ran at once before, and 3 and 3 after.
**Cost.** With more than three hosts lost, the first round waits up to 10 s for them.
