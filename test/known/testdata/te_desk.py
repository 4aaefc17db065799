"""Shared by the TE cases that run the programs te-desk, te-hasher and te-retrier."""
from tb_clients import *


def build_te(program, *flags):
    binary = tempfile.mkdtemp(dir=TMP) + "/" + program
    reprise("build", "-buildvcs=false", *flags, "-o", binary, ".", cwd=f"{HERE}/programs/te-{program}", env=dict(os.environ, CGO_ENABLED="0"), timeout=900)
    return binary


class Desk(Talk):
    """The desk, which is named depot, and its back end."""

    def __init__(self):
        self.address, back, binary = free_address(), free_address(), build_te("desk")
        env = {"BACK": back, "GRPC": free_address()}
        Fleet.__init__(self, processes=[service("back", binary, back, env=env), service("depot", binary, self.address, env=env)],
                       clusters=[{"name": "us", "recorders": 1}], outgrow_after="0s", checkpoint_every="10m")


def brief(outcome):
    return f"{outcome['verdict']} (confirmed: {outcome['confirmed']}): {outcome['reason']}"


class Alone(Talk):
    """One process of a program, which is named depot."""

    def __init__(self, program):
        self.address = free_address()
        Fleet.__init__(self, processes=[service("depot", build_te(program), self.address)], clusters=[{"name": "us", "recorders": 1}], outgrow_after="0s", checkpoint_every="10m")
