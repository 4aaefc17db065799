# Checking reruns and `explain` against live delays

## The problem

A rerun's own tests are written by someone who knows its model, and expect the answer that this person reasoned out. Both can share one mistake.

## The method

`test/verdicts/testdata/classics` has six small systems, written without sight of `explain`: a write under an expired lease, a stale set in a Redis cache, a retried charge behind nginx,
a kill that overtakes a start, write skew through a PostgreSQL view, and a rounding error that no timing cures. Each has its own log format, and a fixed build.

No answer is written down. For each delay, the test applies the same delay to a new case in the live fleet, and that is the truth. It does so for the first cause that `explain` gives, too.
A fixed build is expected to cure, and the faulty one not to; that is not tried live.

    REPRISE_TEST_FULL=1 go test -tags measure ./test/verdicts -run ClassicBugs -v

It is not in CI, since the live truth depends on margins of 200 ms or more.

## What it found

In the first run, of the four systems with no store, `explain` offered a false cure for all three that have a race, and once put it first: to delay the harmful write until after the audit that reports it.
The test's first version called that true as well, since the live audit also printed nothing. It now repeats the audit later. `explain` now delays the audit too, in a control.

So those systems have informed one fix, and are no longer wholly unseen. The next check needs new ones.

| After that fix, one run | True | Inconclusive | False | Seconds each |
|---|---|---|---|---|
| Reruns | 22 | 0 | 0 | 2 to 7 |
| First causes, or none | 6 | 0 | 0 | 10 to 28 |
| Fixed and faulty builds | 12 | 0 | 0 | 3 to 6 |

The machine had a load average of about 70. The systems have no other traffic, their races are 300 ms wide, and all speak HTTP/1, so this says nothing of close races in a busy fleet.
