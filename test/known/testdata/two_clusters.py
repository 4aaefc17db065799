"""A fleet of two clusters, one of which can be lost."""
from sc_groups import *


def say(*words):
    if os.environ.get("V"): print(time.strftime("%T"), *words, flush=True)

def brief(result, n=700):
    return f"exit {result.returncode}: {' '.join((result.stdout + result.stderr).split())[-n:]}"

def services(site, heartbeat, eu="eu-1"):
    """us-1 runs a listener, and eu's host a sender to it."""
    site.start_agent("us-1", "us")
    site.start_agent(eu, "eu")
    site.start_service("booking-us", "us-1", heartbeat, "-listen", site.address_of("booking"))
    eventually("the listener", lambda: site.address_of("booking") in sh("ss", "-ltn").stdout)
    site.start_service("booking-eu", eu, heartbeat, "-send", site.address_of("booking"))


class Losable(Grouped):
    def lose(self, cluster, *others):
        self.kill(*self.recorders_of(cluster), *others)
        self.wipe(*self.recorders_of(cluster))
        self.start_recorders(cluster)
