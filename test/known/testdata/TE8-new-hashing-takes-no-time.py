#!/usr/bin/env python3
"""A false `absent`, confirmed: computing that the recording lacks takes almost no time in a rerun, and is no guess, if it makes few preemption checks.

Promised (P101, P82): a verdict is true or inconclusive, and every guess is listed.
A request that is 500 ms late misses a cache, and hashes 300 MB with SHA-512, a megabyte at a time. Live that is over its limit of 100 ms.
With DERIVE=1 it runs PBKDF2 instead, and another request in the window does 40 ms of plain arithmetic, with more checks than that. Without that request, it is a guess.

Cause: simkernel/computing.go, noteComputing, the fix of SD13, counts only full slices' worth of checks. Work in assembly has too few to fill one.
And any recorded stretch with as many checks excuses new work, though it is other code and many times quicker.

CONTROL=1 delays the request by 20 ms, so that it hits the cache."""
from te_desk import *

DERIVE = bool(os.environ.get("DERIVE"))
PATH, DELAY = "/derive" if DERIVE else "/digest", "20ms" if CONTROL else "500ms"
STEPS = (0, "/quote"), (0.05, PATH), *[(1.5, "/sum")] * DERIVE


def main():
    with Alone("hasher") as fleet:
        window, answers = fleet.record("SHP-1042", *STEPS, after=2)
        live = fleet.late(PATH, DELAY, "SHP-1", *STEPS)[1]
    require((answers[1], live) == ("in time", "in time" if CONTROL else "TOO LATE"), f"the live answers were {answers}, and with the delay {live}")
    return expect_verdict(verdict(window, "TOO LATE", "SHP-1042", "--delay", f"{arrival(window, PATH)}={DELAY}"), "absent" if CONTROL else "caused", live)


run(main)
