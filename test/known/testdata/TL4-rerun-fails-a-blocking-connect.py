#!/usr/bin/env python3
"""Promised: in a rerun a process "really does whatever it then would" (rerun --help), and every guess is listed (P61).

A desk connects with a socket that blocks (syscall.Socket, syscall.Connect). A rerun delays one of its timers by 50 ms. Its next connect
returns EINPROGRESS, which Linux does not give for such a socket, so it panics. No guess is listed for the call; the rerun only says that
the process ended.

Cause (inferred from the events): rerun/simkernel's connect answers every new stream as if it were non-blocking.
CONTROL=1 dials with package net."""
from lib import *


def process(name, *command):
    return {"name": name, "host": "us-1", "command": list(command), "env": {"GOMAXPROCS": "4"}}


def main():
    binary, address = f"{TMP}/blocking", f"127.12.{os.getpid() % 250}.4:9012"
    reprise("build", "-buildvcs=false", "-o", binary, ".", cwd=os.path.dirname(os.path.abspath(__file__)) + "/programs/tl-blocking", env=dict(os.environ, CGO_ENABLED="0"))
    with Fleet(processes=[process("ledger", binary, "ledger", address), process("desk", binary, "plain" if os.environ.get("CONTROL") else "raw", address)], clusters=[{"name": "us", "recorders": 1}], checkpoint_every="30s") as fleet:
        start = time.time()
        eventually("orders", lambda: "ORDER-20" in fleet.stdout("ledger"))
        window = fleet.pull(start, time.time())
        require(window, "the live run is not as planned")
    timer = rows("events", window, "--process", "desk", "--kind", "timer", "--no-text")[3]["id"]
    reprise("rerun", window, "--delay", f"{timer}=50ms", "-o", f"{TMP}/rerun")
    printed = "".join(e["text"] for e in rows("events", f"{TMP}/rerun", "--process", "desk", "--kind", "output"))
    expect("panic" not in printed, f"in the rerun the desk says: {printed[:60]}")
    return "the desk connects in the rerun too"


run(main)
