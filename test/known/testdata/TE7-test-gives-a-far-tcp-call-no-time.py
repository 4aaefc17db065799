#!/usr/bin/env python3
"""`test` passes a build that still has the bug: its new call to another region, in a protocol other than HTTP or gRPC, takes no time, though the kept file shows the regions to be 90 ms apart.

Promised (P116): a kept incident fails on the bug, and is never gone without evidence.
A gateway in us tells the ledger in ap of each order only after 500 ms, so tracking it there sooner fails. In the "fix", that ledger asks the one in us,
and gives it 150 ms. The round trip takes 180 ms, so live the symptom stays. `test` exits 0.

Cause: the fix of TB8 is in simkernel/script.go, holdForTrip, which holds only the deliveries of RPC. Plain bytes go by arrivalOf (simkernel/cuts.go), which
under a script neither gives them the clusters' distance nor lists a guess.

CONTROL=1 has the fix wait for a second, which cures the symptom live too."""
from tb_regions import *
from te_desk import build_te

STEPS = (0, "gateway/order"), (0.04, "far/track")


def fleet_of(binary):
    fleet = Regions(binary, gateway=("us", {"NEAR": "near", "FAR": "far"}), near=("us", {}), far=("ap", {"NEAR": "near"}))
    for process in fleet.topology["processes"][1:]:
        process["service"] = "ledger"
    return fleet


def main():
    old, new, kept = build_te("mirror"), build_te("mirror", "-ldflags=-X main.fix=" + ("1s" if CONTROL else "150ms")), fresh("incident.json")
    with fleet_of(old) as fleet:
        fleet.play("warm", *STEPS)
        window, answers = fleet.record("SHP-1042", *STEPS, after=2)
    with fleet_of(new) as fleet:
        live = [fleet.play(f"SHP-{n}", *STEPS, (0.7, time.time))[1] for n in range(4)][1:]
    require(answers[1] == "UNKNOWN ORDER" and live == ["tracked" if CONTROL else "UNKNOWN ORDER"] * 3, f"the live answers were {answers}, and on the new build {live}")
    reprise("keep", window, "--symptom", "UNKNOWN ORDER", "--about", "SHP-1042", "-o", kept)
    test = lambda binary: reprise("test", kept, "--binary", f"gateway={binary}", "--binary", f"ledger={binary}", ok=(0, 1, 6))
    require(test(old).returncode == 1, "the old build does not fail the test")
    result = test(new)
    require(not CONTROL or result.returncode == 0, f"a true fix does not pass: {tail(result)}")
    expect(CONTROL or result.returncode != 0, f"test exits 0 on a build that has the symptom in 3 of 3 live runs: {tail(result)}")
    return f"test exits {result.returncode}: {tail(result)}"


run(main)
