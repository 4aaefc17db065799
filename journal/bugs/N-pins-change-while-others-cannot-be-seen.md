# N: a confirmed pin vanishes if it was made while an earlier pin of its name could not be seen

State: fixed

**How it showed.** A tester of the operator's tools found it. With one recorder down and another emptied, `pin list` showed none of the pins, and exited 0. `pin add` with a name that had been used and removed exited 0 too. Once the third recorder was back the new pin was gone, and its window later expired.
**Cause.** The commands did not ask whether their listing was complete. The new pin began at turn 1, and lost to the old removal.
**Fix.** Pins are told apart by name and window together, so neither of two with one name displaces the other; `pin remove` removes both. While the listing is not complete, a change takes the time in µs as its turn, which is beyond any that was counted. `pin list` then prints what it can see and exits 1, and so does `pin remove` if it cannot see the pin. `pin add` still works.
**Test.** `TestPinsThatChangeWhileOthersCannotBeSeenAreKept` in `internal/store/retention`, which fails without the fix.
**Cost.** A recorder of 0.4 keeps only the later of two pins with one name.
**Checked.** The script that first showed it on real processes now passes. That script waited for a deletion, though all its time lies near the pin. A review made it also record time that must expire, and wait for each recorder to delete: it then fails before the fix, and passes after it. Clients of both versions listed the same pin after a name was used again.
