#!/usr/bin/env python3
"""A false `absent`, confirmed: a rerun sends a message straight through a partition that was injected during the window, if nothing met that partition live.

Promised (P41, P61, P101): injected faults are recorded like other events, every guess is listed, and a verdict is true or inconclusive.
An order in us is stored in eu. Then `fault apply` parts the two clusters for some seconds, in which nothing crosses. With the order's request 1.5 s late,
its call falls within the partition, and live it fails. In the rerun it succeeds, and neither `assumed` nor the reason mentions the fault.

Cause: only a fault's firings are events, and the faults in force are in no window. simkernel/process.go, leave, lists "injected faults" only if LastFault,
the process's last firing, is still ahead.

CONTROL=1 has a health check meet the partition, so that it fires in the recording."""
from tb_regions import *


def main():
    with Regions(gateway=("us", {"PRIMARY": "ledger", "STANDBY": "ledger", "WATCH": "ledger" if CONTROL else ""}), ledger=("eu", {})) as fleet:
        part = lambda: fleet.run("fault", "apply", fault_file({"kind": "partition", "between": ["us", "eu"], "for": "3s"})).returncode
        steps = (0, "gateway/order"), (0.3, part)
        fleet.play("warm", steps[0])
        window, answers = fleet.record("SHP-1042", *steps, after=4)
        live = [fleet.late("gateway/order", "1500ms", f"SHP-{n}", *steps, (4, time.time))[0] for n in range(2)]
    require(answers[0] == "ordered" and live == ["ORDER FAILED"] * 2, f"the live answers were {answers}, and with the delay {live}")
    late = lambda by: verdict(window, "ORDER FAILED", "SHP-1042", "--delay", f"{arrival(window, '/order', 'gateway')}={by}")
    require_observed(late("20ms"), "absent")
    return expect_verdict(late("1500ms"), "caused", live[0])


run(main)
