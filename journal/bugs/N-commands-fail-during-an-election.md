# N: `hosts add` fails just after one recorder is killed

State: fixed

**How it showed.** Found by the outside check of the promises. With one recorder of three killed, `hosts add` and `hosts remove` sometimes failed with "no quorum of recorders". For the same reason, `fault apply` and `fault clear` could say that a cluster had not confirmed, without waiting for its hosts.

**Cause.** If that recorder was etcd's leader, the other two fail every call for the roster until they have elected another, which takes 1.5 to 3 s. Agents and recorders try again by themselves. These commands asked each recorder once.

**Fix.** They try again for up to 20 s, for as long as a quorum of recorders answers; the fault commands within their own 5 s. With no quorum they fail as soon as before.

**Test.** `TestAnOperatorsCallsOutlastAnElection` in `internal/store/client`; `TestAClustersHostsAreListedDuringAnElection` in `internal/inject`

**Cost.** If a quorum answers and still cannot change the roster, the error comes 20 s later (reasoned).

**Checked.** One recorder of three was killed, stopped, paused or emptied, while `hosts`, `hosts add` and `remove`, `pin add`, `list` and `remove`, `fault apply`, `clear` and `list`, `pull`, `windows`, `status` and `audit` ran. Before the fix, `hosts remove` failed in 3 trials of 33, and no other command did. After it, none failed in 66 trials, but for a `fault apply` that ran at the same time as a `fault clear`: that exits 1 with "no host confirmed it", and did not fail once the two ran apart. The case of the fault commands was found by reading.
With each recorder of three paused in turn, `hosts add` and `hosts remove` worked. The first test fails without the fix.
