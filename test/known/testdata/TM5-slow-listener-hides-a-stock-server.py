#!/usr/bin/env python3
"""P3, N91; inventory.md: where "a script runs an unrecorded server at the TCP address that its recorded process then takes", the time is "broken, if the agent was running". The README says that it "is caught".

A script serves bookings with a stock build for 8 s, and then starts the recorded one, which warms up for 8 s before it listens at the same address. The stock build's time is sealed.
CONTROL=1 has no warm-up, and the time is broken.

Cause (a variant that 6214fd11 misses): addUnmatched (internal/host/inventory/ledger.go) waits only listenAllowance, 5 s, for an heir, and then states the time as allowed. No page gives that limit."""
from two_clusters import *

def main():
    own_network()
    for tool, name in ("go", "stock"), (REPRISE, "recorded"):
        sh(tool, "build", "-buildvcs=false", "-o", f"{TMP}/{name}", ".", cwd=os.path.dirname(os.path.abspath(__file__)) + "/programs/warmup", env=dict(os.environ, CGO_ENABLED="0"))
    at = "127.0.0.1:7013"
    script = f"sleep 5; {TMP}/stock {at} 0s 8s; exec {TMP}/recorded {at} {0 if CONTROL else 8}s 1h"
    def book():
        with contextlib.suppress(OSError):
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{at}/SHP-1", timeout=2).status == 200
    span = []
    def client():  # `up` returns only once the recorded process runs
        eventually("the stock server", book); time.sleep(1)
        start = time.time(); served = book() and book(); time.sleep(2)
        if served: span.extend((start, time.time()))
    threading.Thread(target=client, daemon=True).start()
    with Fleet(processes=[{"name": "booking", "host": "us-1", "command": ["/bin/sh", "-c", script]}]) as fleet:
        require(span, "the stock build did not serve"); start, end = span
        time.sleep(12); require(book(), "the recorded process does not listen there")
        window = fleet.pull(start, end, wait="20s")
        say(brief(fleet.run("windows", ok=ANY)), stamp(start), stamp(end))
        expect(not window, f"a stock build served two bookings at the service's address, and pull exits 0: {window and rows('check', window, ok=ANY)[0].get('inventories')}")
        return "the time is refused"

run(main)
