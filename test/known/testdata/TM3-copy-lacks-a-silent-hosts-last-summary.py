#!/usr/bin/env python3
"""P65, P94, P6; storage.md: "A pinned window can then be pulled while one cluster's recorders are down, or after they have lost their disks".

eu-2, which ran only a mailer, was lost a while ago. A window is sealed and pulled with --process 'booking-*', and is pinned, with no warning; eu-2 is removed. `pin list` says "us, eu without eu-2", and only its JSON omits eu from `copied`.
With eu's disks lost (HOW=down: its recorders only stopped), the same pull is refused. CONTROL=1 loses eu-2 just before the window, so that its last summary lies within the pin's margin.

Cause (bf4b71ed with 33769a32): a silent host's last summary says what it ran. The sweeper keeps it for a pin (lastsOfEnded, silentStreams), but pinCopier.find (internal/store/recorder/copy_pins.go)
sends only what notePinned finds, and the holder would delete it at once (neededUntil). So the reader must allow for eu-2 having run any match."""
from two_clusters import *

def main():
    heartbeat = build("heartbeat")
    with Losable(("us", "eu"), cut_every="200ms", fence_after="5s") as site:
        site.start_recorders("us", "eu")
        services(site, heartbeat)
        site.start_agent("eu-2", "eu"); site.start_service("mailer", "eu-2", heartbeat)
        site.require_sealing()
        site.kill("eu-2", "mailer")
        if CONTROL: time.sleep(1)
        else:
            time.sleep(8); site.later(3600)
            site.start_recorders("us", "eu"); services(site, heartbeat); time.sleep(8)
        span, only = site.live_through(3), ("--process", "booking-*")
        site.pull(*span, *only)
        say(brief(site.run("pin", "add", "incident", "--from", stamp(span[0]), "--to", stamp(span[1]), ok=ANY)))
        time.sleep(5); say(brief(site.run("hosts", "remove", "eu-2"))); time.sleep(8)
        site.pull(*span, *only)
        listed = site.rows("pin", "list", ok=ANY)[0]; say(listed)
        site.kill(*site.recorders_of("eu")) if os.environ.get("HOW") == "down" else site.lose("eu", "eu-1", "booking-eu")
        time.sleep(5)
        window, result = site.try_pull(*span, *only, wait="5s")
        expect(window, f"the window pulled, and pin list said copied {listed['copied']}; without eu, pull gives {brief(result, 500)}; pin list: {brief(site.run('pin', 'list', ok=ANY), 250)}")
        return "it pulls from the copy"

run(main)
