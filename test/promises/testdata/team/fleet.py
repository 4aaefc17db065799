"""A stand-in of three clusters that sells seats, its clients, its faults, and the truth that its lines give."""
import collections, datetime, glob, http.client, json, os, random, re, shutil, signal, subprocess, threading, time

GATES = {"gate-us": 1, "gate-us2": 2, "gate-eu": 3, "gate-ap": 4}
HOSTS = {"us-1": "-100ms", "us-2": "100ms", "eu-1": "0s", "ap-1": "200ms", "eu-2": "50ms"}
HOST_OF = dict(zip([*GATES, "ledger"], HOSTS))
ADDRESS = "127.%d.%d.%%d" % (random.randrange(64, 128), random.randrange(256))
LINE = re.compile(r"(?P<what>.*) (?P<seat>\S*) who=(?P<who>\S*) at=(?P<at>\d+) n=(?P<n>\d+) hush")
MARGIN = 0.1  # seconds from where a race turns, within which a verdict is not judged
BOOT = time.time() - time.monotonic()
tally, complaints, stop = collections.Counter(), [], threading.Event()


def instant(true_time):
    return datetime.datetime.fromtimestamp(BOOT + true_time, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def true_time(text):
    return datetime.datetime.fromisoformat(text).timestamp() - BOOT


def complain(kind, what):
    complaints.append(kind)
    print(instant(time.monotonic()), kind + ":", str(what)[:1500], flush=True)


def spawn(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def send(pid, number):
    try:
        os.kill(pid, number)
    except ProcessLookupError:
        pass


class Fleet:
    def __init__(self, options):
        self.o, self.dir, self.stories, self.slow, self.answers = options, options.dir, [], [], []
        self.env = dict(os.environ, REPRISE_CONFIG=self.dir + "/fleet/config.yaml", REPRISE_OWNER=str(os.getpid()))
        self.diary = open(self.dir + "/record.jsonl", "a", buffering=1)

    def note(self, **entry):
        self.diary.write(json.dumps(dict(at=instant(time.monotonic()), **entry)) + "\n")

    def run(self, *args, env={}, cwd=None):
        """Returns a command's exit code, its answers and its stderr."""
        began = time.monotonic()
        try:
            r = subprocess.run([self.o.reprise, "--json", *args], cwd=cwd or self.dir, env=self.env | env, capture_output=True, text=True, timeout=600)
        except subprocess.TimeoutExpired as e:
            complain("HANG", (args, (e.stderr or b"")[-600:]))
            return -1, [], ""
        if args[0] != "ps":
            self.note(command=args, code=r.returncode, seconds=round(time.monotonic() - began, 1), out=r.stdout[:3000], err=r.stderr[-1500:])
        if "goroutine 1 [" in r.stderr or "panic:" in r.stderr:
            complain("CRASH", (args, r.stderr[-1200:]))
        return r.returncode, [json.loads(line) for line in r.stdout.splitlines() if line[:1] == "{"], r.stderr

    def up(self):
        source = os.path.dirname(os.path.abspath(__file__)) + "/ferry"
        for name, flags in ("ferry", []), ("fixed", ["-ldflags=-X main.build=fixed"]):
            subprocess.run([self.o.reprise, "build", "-level=exact", *flags, "-o", f"{self.dir}/{name}", "."], cwd=source, check=True)
        ledger = ADDRESS % 9 + ":7001"
        process = lambda name, *args: dict(name=name, service=name.split("-")[0], host=HOST_OF[name], command=[self.dir + "/ferry", *args])
        json.dump(dict(
            checkpoint_every="10s", fence_after="4s",
            clusters=[dict(name="us", recorders=3, workers=2, groups=2), dict(name="eu", recorders=3, workers=2), dict(name="ap", recorders=3, workers=1)],
            links=[dict(between=["us", "eu"], delay="20ms"), dict(between=["eu", "ap"], delay="30ms")],
            hosts=[dict(name=name, cluster=name[:2], clock_offset=offset) for name, offset in HOSTS.items()],
            processes=[process("ledger", ledger)] + [process(name, ADDRESS % GATES[name] + ":7001", ledger) for name in GATES],
        ), open(self.dir + "/topology.yaml", "w"))
        code, _, said = self.run("up", "topology.yaml", "--dir", "fleet")
        assert code == 0, said
        time.sleep(12)  # a start can stall, which spoils every verdict of its epoch
        self.began = time.monotonic()

    def nodes(self, kind):
        return [n for n in self.run("ps", "--dir", "fleet")[1] if n["kind"] == kind and n["running"]]

    # ---- Clients

    def call(self, host, path):
        began = time.monotonic()
        try:
            connection = http.client.HTTPConnection(ADDRESS % host, 7001, timeout=30)
            connection.request("POST", path)
            answer = connection.getresponse().read().decode()
            connection.close()
        except (OSError, http.client.HTTPException):
            answer = "failed"
        return began, time.monotonic(), answer

    def book(self, gate, seat, who, audit="0s"):
        began, ended, answer = self.call(GATES[gate], f"/book?seat={seat}&who={who}&audit={audit}")
        self.answers.append((began, ended, gate, seat, who, answer))
        if answer == "failed" or ended - began > (0.16 if ended - began < 0.6 else 0.85):
            self.slow.append((began, ended))

    def crowd(self, gate, dice):
        """Asks for a few seats often, and so also notices every stall."""
        for n in range(1 << 30):
            if stop.wait(dice.expovariate(12)):
                return
            spawn(self.book, gate, f"row-{int(dice.paretovariate(0.6))}", f"hush{gate}{n}")

    def rivals(self, dice):
        for n in range(1 << 30):
            story = dict(seat=f"seat-{dice.randrange(10**6):06}", at=time.monotonic(), gates=dice.choices(list(GATES), k=2))
            audit, watch = dice.choice(["0s", "0s", "0s", "7s"]), dice.choice([None, None, (0.5, 0.5), (1.0, 0.8)])
            spawn(self.book, story["gates"][0], story["seat"], "hushA", audit)
            if watch:
                threading.Timer(watch[0], self.call, (9, f"/watch?for={watch[1]}s&who={watch[1]}")).start()
            time.sleep(dice.choice([0.15, 0.15, 1.0]))
            spawn(self.book, story["gates"][1], story["seat"], "hushB", audit)
            if stop.wait(3):
                return
            self.stories.append(story)

    # ---- The truth

    def lines(self, name):
        return [line for line in open(f"{self.dir}/fleet/logs/{name}.out") if line.endswith("\n")]

    def lines_about(self, seat):
        return sorted(line for name in [*GATES, "ledger"] for line in self.lines(name) if seat in line)

    def verdict(self, story, who, delay):
        """Returns what delaying one rival gives, or None if the recording has a stall then, or the race would be close."""
        if any(began < story["at"] + 3.5 and ended > story["at"] - 0.2 for began, ended in self.slow):
            return None
        facts = [LINE.match(line) for line in self.lines("ledger") if story["seat"] in line or line.startswith("watches")]
        at = {(f["what"], f["who"][-1]): int(f["at"]) / 1e6 for f in facts if f["seat"]}
        watches = [(int(f["at"]) / 1e6, int(f["at"]) / 1e6 + float(f["who"])) for f in facts if not f["seat"]]
        if ("looks", "A") not in at or ("looks", "B") not in at:
            return None
        trip = {"us": 0.04, "eu": 0, "ap": 0.06}
        looks = [at["looks", w] + delay * (w == who) for w in "AB"]
        takes = [look + 0.603 + trip[gate[5:7]] for look, gate in zip(looks, story["gates"])]
        if abs(max(looks) - min(takes)) < MARGIN or max(looks) < min(takes) and any(abs(max(takes) - edge) < MARGIN for w in watches for edge in w):
            return None
        will = max(looks) < min(takes) and not any(a < max(takes) < b for a, b in watches)
        did = any(f["what"].startswith("DOUBLE") for f in facts)
        return {(True, True): "persists", (True, False): "cured", (False, True): "caused", (False, False): "absent"}[did, will]

    # ---- Faults

    def strike(self, kind, dice, gap):
        """Deals faults to one kind of node. Only a worker loses its disk, since the storms of the checker cover the others'."""
        while not stop.wait(dice.uniform(0, 2 * gap)):
            length = dice.uniform(1, 10)
            if kind == "link":
                ends = dice.sample(["us", "eu", "ap"], 2)
                self.run("link", "cut", *ends, "--for", f"{length:.1f}s", "--dir", "fleet")
                tally["cut"] += 1
                time.sleep(length)
                continue
            if kind == "cache":
                for agent in dice.sample(agents := self.nodes("agent"), min(len(agents), 2)):
                    damage(agent["data_dir"] + "/cache", dice)
                    tally["damage cache"] += 1
                continue
            if kind == "mode":
                self.run("mode", "set", dice.choice(["off", "messages"]), "--host", dice.choice(list(HOSTS)))
                tally["mode"] += 1
                time.sleep(length)
                while self.run("mode", "set", "auto")[0]:
                    time.sleep(1)
                continue
            nodes, fault = self.nodes(kind), dice.choice(["kill", "kill", "stop", "pause"] + ["kill all", "empty", "damage"] * (kind == "worker"))
            if not nodes:
                continue
            victim = dice.choice(nodes)
            self.note(fault=fault, node=victim["name"], seconds=length)
            tally[f"{fault} {kind}"] += 1
            if fault in ("pause", "empty", "damage"):
                send(victim["pid"], signal.SIGSTOP)
            if fault == "pause":
                time.sleep(length)
                send(victim["pid"], signal.SIGCONT)
                continue
            if fault == "empty":
                for path in glob.glob(victim["data_dir"] + "/*"):
                    shutil.rmtree(path, ignore_errors=True)
            if fault == "damage":
                damage(victim["data_dir"], dice)
            for n in nodes if fault == "kill all" else [victim]:
                send(n["pid"], signal.SIGTERM if fault == "stop" else signal.SIGKILL)


def damage(folder, dice):
    files = [os.path.join(top, name) for top, _, names in os.walk(folder) for name in names]
    for path in dice.sample(files, min(len(files), 10)):
        try:
            with open(path, "r+b") as file:
                file.seek(dice.randrange(os.path.getsize(path)))
                file.write(b"\xa5")
        except (OSError, ValueError):  # it has gone, is running, or is empty
            pass
