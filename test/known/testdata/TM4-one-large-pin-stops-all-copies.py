#!/usr/bin/env python3
"""P65; storage.md: copies "may take an eighth of their holder's disk...; a pin that does not fit is not copied".

A pin that does not fit IS copied, until the eighth is full, and that useless part stays. From then on no pin of that cluster is copied, however small; it is lost with the cluster. CONTROL=1 leaves out the large pin.

Cause (1372c76e): pinCopier.turn (internal/store/recorder/copy_pins.go) has one queue for all pins, and returns at the first refusal, before any mark. putCopies admits chunks until the share is full."""
from two_clusters import *

def main():
    heartbeat = build("heartbeat")
    with Losable(("us", "eu"), cut_every="200ms", keep_size="256MiB") as site:
        site.start_recorders("us", "eu")
        services(site, heartbeat)
        site.start_service("busy", "eu-1", heartbeat, "-read", "200000")
        large = site.live_through(13)
        site.kill("busy"); site.pull(*large, "--process", "booking-eu")
        site.later(3600)
        site.start_recorders("us", "eu"); services(site, heartbeat); site.require_sealing()
        if not CONTROL:
            say(brief(site.run("pin", "add", "large", "--from", stamp(large[0]), "--to", stamp(large[1]), ok=ANY)))
        span = site.live_through(1); site.pull(*span)
        added = site.run("pin", "add", "small", "--from", stamp(span[0]), "--to", stamp(span[1]), ok=ANY); say(brief(added))
        listed = brief(site.run("pin", "list", ok=ANY))
        site.lose("eu", "eu-1", "booking-eu"); time.sleep(4)
        window, result = site.try_pull(*span, wait="3s")
        expect(window, f"a pin of one second is never copied ({listed}), and is lost with eu: {brief(result, 200)}")
        return "the small pin was copied"

run(main)
