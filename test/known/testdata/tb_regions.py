"""Shared by the TB cases that run programs/tb-regions in three clusters, 40 to 90 ms apart, with clocks 200 ms apart."""
from tb_clients import *
import queue


def lasting_address():
    """A free address below the ephemeral ports, so that none of the nine recorders' connections takes it before the service does."""
    while True:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", random.randrange(10000, 20000))) as s:
            return "127.0.0.1:%d" % s.getsockname()[1]


class Regions(Depot):
    """Each desk is NAME=(cluster, environment). A value of the environment that is a desk's name becomes its address."""

    def __init__(self, binary=None, **desks):
        self.at, self.binary = {name: lasting_address() for name in desks}, binary or build_tb("regions")
        Fleet.__init__(
            self, clusters=[{"name": name, "recorders": 3} for name in ("us", "eu", "ap")], outgrow_after="0s",
            links=[{"between": ["us", "eu"], "delay": "40ms"}, {"between": ["eu", "ap"], "delay": "70ms"}, {"between": ["us", "ap"], "delay": "90ms"}],
            hosts=[{"name": f"{name}-1", "cluster": name, "clock_offset": offset} for name, offset in (("us", "0s"), ("eu", "100ms"), ("ap", "-100ms"))],
            processes=[service(name, self.binary, self.at[name], host=cluster + "-1", env={k: self.at.get(v, v) for k, v in env.items()}) for name, (cluster, env) in desks.items()])

    def post(self, step, story):
        """A step is a desk's name and a path, as in us/book."""
        name, path = step.split("/")
        return post(self.at[name], f"/{path}?id={story}")

    def late(self, step, by, story, *steps):
        """The answers that a story gets while one of its requests is really late."""
        name, path = step.split("/")
        return self.live({"to": name, "kind": "delay", "method": "/" + path, "by": by}, story, *steps)


@contextlib.contextmanager
def distance(store, one_way):
    """The network before a store: it gives an address, at which bytes from and to 127.0.0.2 take one_way seconds, and others' none."""
    def carry(source, sink, delay):
        flying = queue.Queue()

        def land():
            with contextlib.suppress(OSError):
                while (item := flying.get())[1]:
                    time.sleep(max(0, item[0] - time.time()))
                    sink.sendall(item[1])
                sink.shutdown(socket.SHUT_WR)
        threading.Thread(target=land, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                flying.put((time.time() + delay, data))
        flying.put((0, b""))

    def accept():
        with contextlib.suppress(OSError):
            while True:
                client, (ip, _) = listener.accept()
                far = socket.create_connection(("127.0.0.1", int(store.split(":")[1])))
                for ends in (client, far), (far, client):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=carry, args=(*ends, one_way * (ip == "127.0.0.2")), daemon=True).start()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield "127.0.0.1:%d" % listener.getsockname()[1]


def own_network():
    unshare("network")
    sh("ip", "link", "set", "lo", "up")


def blackout(address, seconds):
    """The kernel drops all TCP to and from an address for a time. Call own_network first."""
    port = address.split(":")[1]
    sh("nft", "-f", "-", input=f"table ip cut {{ chain in {{ type filter hook input priority 0; tcp dport {port} drop; tcp sport {port} drop; }}; }}\n")
    time.sleep(seconds)
    sh("nft", "delete", "table", "ip", "cut")
