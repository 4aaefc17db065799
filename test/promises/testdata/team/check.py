"""Asks a fleet's workers and its team's server questions while they fail, and checks each answer against the services' own lines.

    python3 -B test/promises/testdata/team/check.py [--seed N] [--seconds 240] [--faults worker,server,recorder,agent,service,link,cache,mode]

It exits 1 if a promise was broken, and then keeps its folder, whose record.jsonl has every fault, question and answer.
With --faults worker, no command may fail either."""
import argparse, glob, os, random, re, secrets, shutil, sys, tempfile, time, traceback

from fleet import GATES, HOST_OF, LINE, Fleet, complain, complaints, instant, spawn, stop, tally, true_time
from server import URL, Server

ALL, SYMPTOM = ("read", "bodies"), "DOUBLE BOOKING"


class Asker:
    """Asks by the command line, either of the workers or through the server."""

    def __init__(self, fleet, server, dice):
        self.fleet, self.dice = fleet, dice
        self.env = {"REPRISE_SERVER": URL, "REPRISE_TOKEN": server.people[ALL], "REPRISE_CONFIG": ""} if server else {}

    def ask(self, *args):
        code, answers, said = self.fleet.run(*args, env=self.env)
        tally[args[0] + (" failed" if code else "")] += 1
        if code in (4, 5) or "the window is broken" in said or code and self.fleet.o.faults in ("", "worker"):
            complain("FAILED", (args, code, said[-700:]))
        return answers[0] if code == 0 else None

    def follow(self):
        while not stop.wait(1):
            ripe = [s for s in self.fleet.stories if s["at"] < time.monotonic() - 20]
            if ripe:
                calm = [s for s in ripe if self.fleet.verdict(s, "B", 2)]
                self.investigate(self.dice.choice((calm if calm and self.dice.random() < 0.8 else ripe)[-12:]), "w" + secrets.token_hex(4))

    def investigate(self, story, window):
        seat = story["seat"]
        if not (history := self.ask("history", seat, "--around", instant(story["at"]), "-o", window)):
            return
        outputs = [e for e in history["events"] if e["kind"] == "output" and seat in e["text"]]
        told, live = sorted(e["text"] for e in outputs if not e.get("unconfirmed")), self.fleet.lines_about(seat)
        excuses = history.get("unfinished") or history.get("absent") or [g for g in history.get("missing", []) if "fetched" not in g["cause"]]
        if set(told) - set(live) or set(live) - {e["text"] for e in outputs} and not excuses:
            complain("FALSE HISTORY", (window, seat, set(told) ^ set(live)))
        tally["histories that were whole"] += told == live
        if outputs:
            output = self.dice.choice(outputs)
            state = self.ask("state", window, output["id"], "--print", "main.printed")
            if state and state.get("values") and state["values"][0]["value"] != LINE.match(output["text"])["n"]:
                complain("FALSE STATE", (window, output, state["values"]))
        requests = {e["body"].split("who=hush")[1][0]: e["id"] for e in history["events"] if e["kind"] == "deliver" and e.get("method") == "POST /book" and not e.get("reply")}
        for _ in range(self.fleet.o.reruns * (len(requests) == 2)):
            if stop.is_set():
                return
            who, delay = self.dice.choice("AB"), self.dice.choice([0.05, 0.3, 0.35, 0.6, 0.9, 1.3, 2.0])
            flags = ["--delay", f"{requests[who]}={delay}s", "--symptom", SYMPTOM, "--about", seat, *self.dice.choice([[], [], ["--traffic", "story"], ["--traffic", "all"]])]
            if outcome := self.ask("rerun", window, *flags, "-o", window + "r"):
                self.judge(story, who, delay, outcome, (window, flags))
        if self.fleet.o.reruns and told == live and SYMPTOM in "".join(told) and len(requests) == 2 and self.dice.random() < 0.4:
            self.explain(story, window, requests)

    def judge(self, story, who, delay, outcome, asked):
        """Only a confirmed verdict must be true, since a bystander can turn that of a story alone."""
        truth = self.fleet.verdict(story, who, delay)
        kind = "confirmed" if outcome["confirmed"] else "inconclusive" if outcome["verdict"] == "inconclusive" else "story"
        tally[f"verdicts: {kind}, " + ("not judged" if not truth else "true" if truth == outcome["observed"] else "false")] += 1
        if truth and outcome["confirmed"] and outcome["verdict"] != truth:
            complain("FALSE VERDICT", (outcome["verdict"], "for", truth, asked, outcome["reason"]))

    def explain(self, story, window, requests):
        found = self.ask("explain", window, "--symptom", SYMPTOM, "--about", story["seat"], "--budget", "60s") or {}
        if found.get("timing_ruled_out"):
            complain("FALSE VERDICT", (window, "timing is ruled out"))
        for cause in found.get("causes") or []:
            tally["causes confirmed"] += cause["confirmed"]
        if not self.env and self.fleet.verdict(story, "B", 2) and self.fleet.run("keep", window, "--symptom", SYMPTOM, "--about", story["seat"], "-o", window + ".json")[0] == 0:
            for build, wrong in ("ferry", 0), ("fixed", 1):
                code = self.fleet.run("test", window + ".json", "--binary", "gate=./" + build, "--binary", "ledger=./" + build)[0]
                tally[f"test of {build} exits {code}"] += 1
                if code == wrong:
                    complain("FALSE TEST", (window, build))


def read_masked(fleet, server, dice):
    """Someone without bodies follows a story, by the API and by MCP. The server's checks look at every answer."""
    reader = ("read",)
    while not stop.wait(5):
        if not (ripe := [s for s in fleet.stories if s["at"] < time.monotonic() - 20]):
            continue
        story = dice.choice(ripe)
        history = server.api(reader, "history", dict(text=story["seat"], around=instant(story["at"])))[1]
        if not (events := [line["id"] for line in history.get("lines", []) if line["kind"] == "event"]):
            continue
        for operation, question in ("trace", dict(event=dice.choice(events))), ("why", dict(event=events[0], other=events[-1])), ("rerun", dict(delay=dice.choice(events) + "=1s", symptom=SYMPTOM)):
            answer = server.api(reader, operation, dict(window=history["id"], **question))[1]
            for id in filter(None, [history["id"], answer.get("id")]):
                for rights in reader, ALL:
                    server.mcp(rights, "show", dict(id=id, line=dice.randrange(3)))


def replay_opened(fleet, dice, replays):
    asker = Asker(fleet, None, dice)
    while not stop.wait(5):
        if time.monotonic() - fleet.began < 40:
            continue
        start, window = dice.uniform(fleet.began, time.monotonic() - 30), "o" + secrets.token_hex(4)
        span = ["--from", instant(start), "--to", instant(dice.uniform(start + 1, min(start + 90, time.monotonic() - 5)))]
        code, opened, _ = fleet.run("open", *span, "-o", window, *["--partial"] * dice.randrange(2))
        tally["open" + " refused" * bool(code)] += 1
        if code == 0 and asker.ask("check", window) and (replay := asker.ask("replay", window, "--logs", window + "-logs")):
            check_logs(fleet, window + "-logs", opened[0] | dict(missing=replay["missing"]))
            if opened[0]["state"] == "sealed" and not replay.get("ends_as_recorded"):
                replays.append((span, window, replay))


def read(fleet, folder, name):
    path = f"{fleet.dir}/{folder}/{name}.out"
    return list(open(path)) if os.path.exists(path) else []


def check_logs(fleet, folder, window):
    """A window prints only live lines, in their order, and all that were surely printed in its time and in no listed gap."""
    start, end = true_time(window["from"]) + 0.25, true_time(window["to"]) - 0.25
    for name, host in HOST_OF.items():
        gaps = [(true_time(g["from"]) - 0.25, true_time(g["to"]) + 0.25) for g in window["missing"]
                if g["level"] == "missing" and (g["process"] or name) == name and (g["host"] or host) == host and g.get("cluster", host[:2]) == host[:2]]
        live, told = fleet.lines(name), read(fleet, folder, name)
        times, is_told = [int(LINE.match(line)["at"]) / 1e6 for line in live], set(told)
        sure = {line for line, at, next in zip(live, times, times[1:]) if start < at and next < end and not any(a < next and at < b for a, b in gaps)}
        unconfirmed = "".join(open(path).read() for path in glob.glob(f"{fleet.dir}/{folder}/{name}.unconfirmed"))
        lacking = sorted(line for line in sure - is_told if line.strip() not in unconfirmed)
        if lacking or told != [line for line in live if line in is_told]:
            complain("FALSE SEAL", (folder, name, len(told), "lacks", len(lacking), lacking[:2]))
        tally["lines replayed"] += len(told)


def audit(fleet, replays, ended):
    """All time must seal, since only a mode loses events. What workers said must be what a pulled window says."""
    span = ["--from", instant(fleet.began), "--to", instant(ended)]
    code, pulled, said = fleet.run("pull", *span, "--wait", "150s", "-o", "whole", *["--partial"] * ("mode" in fleet.o.faults))
    if code:
        complain("NOT SEALED", (pulled, said[-500:]))
    elif fleet.run("check", "whole")[0] or fleet.run("replay", "whole", "--logs", "whole-logs")[0]:
        complain("NOT EXACT", "the whole")
    else:
        check_logs(fleet, "whole-logs", pulled[0])
        lines = {m.group(1, 2, 3) for name in GATES for line in read(fleet, "whole-logs", name) if (m := LINE.match(line))}
        for began, at, gate, seat, who, answer in fleet.answers:
            if fleet.began + 0.25 < began and at < ended - 0.25 and answer != "failed" and not pulled[0]["missing"]:
                tally["calls"] += 1
                if (answer, seat, who) not in lines:
                    complain("FALSE SEAL", ("a client's answer is not replayed", seat, who, answer))
    digests = lambda replay: sorted((p["id"], p["events"], p["message_digest"], p.get("state_digest")) for p in replay["processes"])
    for span, window, replay in replays:
        code = fleet.run("pull", *span, "--local", "-o", window + "p")[0]
        again = code or fleet.run("replay", window + "p", "--logs", window + "p-logs")[1]
        if code or not again or digests(again[0]) != digests(replay) or any(read(fleet, window + "-logs", n) != read(fleet, window + "p-logs", n) for n in [*GATES, "ledger"]):
            complain("WORKERS DIFFER", (window, span, code))
        shutil.rmtree(f"{fleet.dir}/{window}p", ignore_errors=True)
    for name in os.listdir(fleet.dir + "/fleet/logs"):
        if re.search(r"^(panic:|fatal error:)", open(f"{fleet.dir}/fleet/logs/{name}", errors="replace").read(), re.M):
            complain("CRASH", name)


def compare_opened(fleet, dice, ended):
    """Once all is calm, open must refuse what pull does, and list the same gaps."""
    for _ in range(8):
        start = dice.uniform(fleet.began, ended - 25)
        span = ["--from", instant(start), "--to", instant(start + dice.uniform(0.1, 25)), *["--partial"] * dice.randrange(2)]
        answers = []
        for command in "open", "pull":
            code, said, _ = fleet.run(command, *span, "-o", "compared")
            answers.append((code, code or (said[0]["state"], covered(said[0]["missing"]))))
            shutil.rmtree(fleet.dir + "/compared", ignore_errors=True)
        tally["opened and pulled"] += 1
        if answers[0] != answers[1]:
            complain("OPEN DIFFERS", (span, answers))


def covered(gaps):
    """Returns the stretches of each process and level, with those that touch joined."""
    joined = []
    for whose, start, end in sorted(((g["host"], g["process"], g["level"]), true_time(g["from"]), true_time(g["to"])) for g in gaps):
        if joined and joined[-1][0] == whose and start <= joined[-1][2] + 2e-6:
            joined[-1][2] = max(joined[-1][2], end)
        else:
            joined.append([whose, start, end])
    return joined


def guarded(work, *args):
    try:
        work(*args)
    except Exception:
        complain("THE CHECKER FAILED", traceback.format_exc())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reprise", default="bin/reprise", type=os.path.abspath)
    parser.add_argument("--seed", default=random.randrange(10**9), type=int)
    parser.add_argument("--seconds", default=240, type=int)
    parser.add_argument("--reruns", default=3, type=int, help="of each story; with none, there is time for more histories")
    parser.add_argument("--faults", default="worker,server,recorder,agent,service,link,cache")
    options = parser.parse_args()
    options.dir = tempfile.mkdtemp(prefix="team-")
    print("seed", options.seed, "in", options.dir, flush=True)
    dice = lambda purpose: random.Random(f"{options.seed} {purpose}")
    fleet, replays = Fleet(options), []
    fleet.up()
    server = Server(fleet)
    try:
        work = [(fleet.crowd, gate, dice(gate)) for gate in GATES] + [
            (fleet.rivals, dice("rivals")), (server.try_rights, dice("rights")), (server.take_notes, dice("notes")),
            (read_masked, fleet, server, dice("masked")),
        ] + [(replay_opened, fleet, dice(f"open {i}"), replays) for i in range(2)] + [(Asker(fleet, by, dice(i)).follow,) for i, by in enumerate([None, None, server])]
        for kind in filter(None, options.faults.split(",")):
            gap = {"worker": 4, "recorder": 5, "agent": 6, "server": 15, "service": 20, "link": 30, "mode": 15, "cache": 5}[kind]
            work.append((server.strike, dice(kind), gap) if kind == "server" else (fleet.strike, kind, dice(kind), gap))
        threads = [spawn(guarded, *w) for w in work]
        time.sleep(options.seconds)
        ended = time.monotonic()
        stop.set()
        for thread in threads:
            thread.join()
        guarded(server.audit)
        guarded(audit, fleet, replays, ended)
        guarded(compare_opened, fleet, dice("compared"), ended)
    finally:
        server.process.kill()
        fleet.run("down", "--dir", "fleet")
    print("seed", options.seed, dict(sorted(tally.items())), "\n" + (f"BROKEN: {sorted(set(complaints))}" if complaints else "Every promise held."))
    if not complaints and not os.environ.get("KEEP"):
        shutil.rmtree(options.dir)
    return bool(complaints)


sys.exit(main())
