"""Shared by the TB cases: real stores, with TLS or without, and a shop and its peer that use them through real client libraries."""
from lib import *
from depot import *
from sf_stores import MySQL
import concurrent.futures, random, re


def build_tb(program, *flags):
    binary = tempfile.mkdtemp(dir=TMP) + "/" + program
    reprise("build", "-buildvcs=false", *flags, "-o", binary, ".", cwd=f"{HERE}/programs/tb-{program}", env=dict(os.environ, CGO_ENABLED="0"), timeout=900)
    return binary


def post(address, path):
    with contextlib.closing(http.client.HTTPConnection(address, timeout=20)) as connection:
        connection.request("POST", path)
        return connection.getresponse().read().decode().strip()


def fresh(name="window"):
    return f"{tempfile.mkdtemp(dir=TMP)}/{name}"


@contextlib.contextmanager
def server(address, *command):
    require(shutil.which(command[0]), f"{command[0]} is not installed")
    process = subprocess.Popen(command, cwd=tempfile.mkdtemp(dir=TMP), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        eventually(f"{command[0]} to start", lambda: listens(address))
        yield
    finally:
        process.kill()
        process.wait()


def certificate():
    folder = tempfile.mkdtemp(dir=TMP)
    sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=store", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "key", "-out", "crt", cwd=folder)
    return f"{folder}/crt", f"{folder}/key"


@contextlib.contextmanager
def shop(tls=False, binary=None, **topology):
    """A fleet of programs/tb-clients with its four stores."""
    binary, (crt, key), redis, nats, front, peer = binary or build_tb("clients"), certificate(), *(free_address() for _ in range(4))
    port = lambda address: address.split(":")[1]
    with contextlib.ExitStack() as stack:
        stack.enter_context(server(redis, "redis-server", "--bind", "127.0.0.1", "--save", "", *(
            ["--port", "0", "--tls-port", port(redis), "--tls-cert-file", crt, "--tls-key-file", key, "--tls-auth-clients", "no"] if tls else ["--port", port(redis)])))
        stack.enter_context(server(nats, "nats-server", "-a", "127.0.0.1", "-p", port(nats), "-js", "-sd", ".", *["--tls", "--tlscert", crt, "--tlskey", key] * tls))
        pg = stack.enter_context(Postgres("create table items (id text primary key, n bigserial); select setval('items_n_seq', 7100000000)"))
        if tls:
            for source, name in (crt, "server.crt"), (key, "server.key"):
                shutil.chown(shutil.copy(source, f"{pg.folder}/data/{name}"), pg.user.get("user", os.geteuid()))
            pg.sql("alter system set ssl = on"), pg.sql("select pg_reload_conf()")
        my = stack.enter_context(MySQL("create table items (id varchar(64) unique, n bigint auto_increment primary key) auto_increment=8100000000;", **({"ssl-cert": crt, "ssl-key": key} if tls else {})))
        env = {"REDIS": redis, "NATS": nats, "PG": pg.url.replace("disable", "require" if tls else "disable"), "MYSQL": my.dsn + "?tls=skip-verify" * tls,
               "GRPC": free_address(), "PEER": peer, "TLS": "1" * tls, "GOCOVERDIR": tempfile.mkdtemp(dir=TMP)}
        processes = [service("peer", binary, "peer", peer, env=env), service("shop", binary, "shop", front, env=env)]
        if "hosts" in topology:
            processes[0]["host"] = topology["hosts"][-1]["name"]
        fleet = stack.enter_context(Fleet(processes=processes, **topology))
        await_line(fleet, "peer", "ready"), await_line(fleet, "shop", "ready")
        fleet.do = lambda op, id: post(front, f"/{op}?id={id}")
        yield fleet


class Talk(Depot):
    """A fleet of programs/tb-talk: the desk, which is named depot, and its back end."""

    def __init__(self, checkpoint_every="2s", **env):
        self.address, back, binary = free_address(), free_address(), build_tb("talk")
        self.back, env = back, {"BACK": back, "DESK": self.address, "GRPC": free_address(), **env}
        Fleet.__init__(self, processes=[service("back", binary, back, env=env), service("depot", binary, self.address, env=env)], outgrow_after="0s", checkpoint_every=checkpoint_every)

    def late(self, path, by, story, *steps):
        """The answers that a story gets while its first request for a path is really late."""
        return self.live({"kind": "delay", "method": path, "by": by, "nth": 1}, story, *steps)
