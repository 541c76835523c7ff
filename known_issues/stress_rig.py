"""What the scripts about crowds of clients and short resources share."""

import asyncio
import atexit
import collections
import ctypes
import os
import resource
import shutil
import signal
import socket
import subprocess
import threading
import time

from rig import Cluster, scene, wait

CONTROL = bool(os.environ.get("CONTROL"))
E = "http://example.org/"
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def request(method, path, body="", kind="application/n-triples", token=None):
    body = body.encode() if isinstance(body, str) else body
    more = f"Authorization: Bearer {token}\r\n" if token else ""
    return (
        f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\n{more}Content-Type: {kind}\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        + body
    )


def update(text, parameters="", **named):
    return request("POST", "/sparql" + parameters, text, "application/sparql-update", **named)


def query(text, parameters="", **named):
    return request("POST", "/sparql" + parameters, text, "application/sparql-query", **named)


def send(cluster, message, node=0):
    """Sends a request on a connection of its own, and does not wait for the answer."""
    connection = socket.create_connection(("127.0.0.1", cluster.port + 10 * node), timeout=30)
    connection.sendall(message)
    return connection


def statuses(connections, seconds):
    """Counts the answers' statuses, and closes the connections. Status 0 is for no answer in time."""
    deadline, seen = time.time() + seconds, collections.Counter()
    for connection in connections:
        connection.settimeout(max(0.001, deadline - time.time()))
        try:
            seen[int(connection.recv(4096)[9:12] or 0)] += 1
        except OSError:
            seen[0] += 1
        connection.close()
    return dict(seen)


def service(cluster, node=0, seconds=10):
    """The statuses of a query, an upload and an update on one node. All are under 300 if it is well."""
    name = f"probe-{time.time_ns()}"

    def sparql(text, kind):
        return cluster.call("POST", "/sparql", text, node, seconds, {"Content-Type": f"application/sparql-{kind}"})[0]

    return {
        "query": sparql("SELECT * { ?s <x:probe> ?o } LIMIT 5", "query"),
        "upload": cluster.call("PUT", f"/batches/{name}", f"<x:{name}> <x:probe> <x:upload> .\n", node, seconds)[0],
        "update": sparql(f"INSERT DATA {{ <x:{name}> <x:probe> <x:update> }}", "update"),
    }


def is_well(seen):
    return seen == {"query": 200, "upload": 201, "update": 200}


def recovers(cluster, seconds, nodes=None):
    """Waits until the nodes serve again. Returns None if they do, and otherwise what they last gave."""
    last = {}

    def look():
        last.update({node: service(cluster, node) for node in nodes or cluster.processes})
        return all(map(is_well, last.values()))

    return None if wait(look, seconds, 1) else last


def metric(cluster, name, node=0):
    lines = cluster.call("GET", "/metrics", node=node, timeout=10)[2].decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name) and line[len(name)] in " {")


def threads(cluster, node=0):
    return len(os.listdir(f"/proc/{cluster.processes[node].pid}/task"))


def descriptors(cluster, node=0):
    return len(os.listdir(f"/proc/{cluster.processes[node].pid}/fd"))


def children(cluster, node, word):
    """The node's child processes of one kind: `attempt` or `sandbox`."""
    found = subprocess.run(
        ["ps", "-o", "pid=,args=", "--ppid", str(cluster.processes[node].pid)], capture_output=True, text=True
    ).stdout
    return [int(line.split()[0]) for line in found.splitlines() if word in line]


def resident(cluster, node=0):
    """The anonymous memory of the node and its children, in MiB."""
    total = 0
    for pid in [cluster.processes[node].pid, *children(cluster, node, "tessera")]:
        try:
            total += sum(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if line.startswith("RssAnon"))
        except OSError:
            pass
    return total >> 10


class Crowd:
    """Clients that each send a request, wait for its answer, and send the next. `make(client, count)` gives a node and a request.

    A client whose request fails or outlasts its `patience` pauses, and connects again. `record` has (end, seconds, status, client, body).
    """

    def __init__(self, cluster, clients, make, patience=60, pause=0.0, after_failure=1.0):
        self.record, self.loop = [], asyncio.new_event_loop()

        async def exchange(links, node, message):
            if node not in links:
                links[node] = await asyncio.open_connection("127.0.0.1", cluster.port + 10 * node, limit=1 << 26)
            reader, writer = links[node]
            writer.write(message)
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            length = head.partition(b"content-length: ")[2].partition(b"\r")[0]
            body = await (
                reader.readuntil(b"\r\n0\r\n\r\n") if b"chunked" in head else reader.readexactly(int(length or 0))
            )
            return int(head[9:12]), body

        async def client(number):
            links, count = {}, 0
            try:
                while True:
                    (node, message), began, count = make(number, count), time.time(), count + 1
                    try:
                        async with asyncio.timeout(patience):
                            status, body = await exchange(links, node, message)
                    except (OSError, EOFError, asyncio.LimitOverrunError):
                        status, body = 0, b""
                        node in links and links.pop(node)[1].transport.abort()
                    self.record.append((time.time(), time.time() - began, status, number, body[:300]))
                    if rest := pause if 0 < status < 300 else after_failure:
                        await asyncio.sleep(rest)
            finally:
                for _, writer in links.values():
                    writer.transport.abort()

        async def everybody():
            await asyncio.gather(*self.tasks, return_exceptions=True)
            await asyncio.sleep(0.1)

        self.tasks = [self.loop.create_task(client(number)) for number in range(clients)]
        self.thread = threading.Thread(target=self.loop.run_until_complete, args=[everybody()], daemon=True)
        self.thread.start()

    def leave(self):
        """Closes every connection, and counts the statuses."""
        self.loop.call_soon_threadsafe(lambda: [task.cancel() for task in self.tasks])
        self.thread.join()
        return dict(collections.Counter(status for _, _, status, *_ in self.record))

    def rate(self, since, until):
        """Good answers a second."""
        return sum(since <= end < until and 0 < status < 300 for end, _, status, *_ in self.record) / (until - since)


def limit(cluster, node, kind, most):
    """Sets a soft limit of a running node, as `prlimit` does, and returns the one before."""
    pid = cluster.processes[node].pid
    return resource.prlimit(pid, kind, (most, resource.prlimit(pid, kind)[1]))[0]


class SmallDisks(Cluster):
    """Each node has a file system of its own, of `mib` MiB."""

    def __init__(self, mib, *args, **named):
        scene(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        self.mib = mib
        super().__init__(*args, **named)

    def disk(self, node):
        if not (mount := self.folder / f"disk-{node}").exists():
            mount.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.mib}m", "none", mount], check=True)
            atexit.register(subprocess.run, ["umount", "--lazy", mount])
        return mount / "data"

    def free(self, node):
        return shutil.disk_usage(self.disk(node)).free >> 20

    def fill(self, node):
        subprocess.run(
            [
                "dd",
                "if=/dev/zero",
                f"of={self.disk(node).parent}/something-else",
                "bs=64k",
                "oflag=append",
                "conv=notrunc",
            ],
            capture_output=True,
        )

    def clear(self, node):
        (self.disk(node).parent / "something-else").unlink(missing_ok=True)


class Pinned(Cluster):
    """Each node has `cores` processors to itself, as on a machine of its own. The script keeps the others."""

    def __init__(self, nodes, cores=1, **named):
        self.cores, self.mine = cores, sorted(os.sched_getaffinity(0))
        scene(len(self.mine) > nodes * cores, "too few processors")
        super().__init__(nodes, workers=cores, **named)

    def start(self, node, **named):
        os.sched_setaffinity(0, self.mine[node * self.cores :][: self.cores])
        super().start(node, **named)
        os.sched_setaffinity(0, self.mine[self.size * self.cores :])


class HeldRuns:
    """Within it no run gets on, as if a long one were under way: the reasoning processes are kept paused."""

    def __init__(self, cluster):
        self.cluster, self.is_over, self.thread = (
            cluster,
            threading.Event(),
            threading.Thread(target=self.hold, daemon=True),
        )

    def hold(self):
        while not self.is_over.wait(0.005):
            self.tell(signal.SIGSTOP)
        self.tell(signal.SIGCONT)

    def tell(self, number):
        for pid in [pid for node in self.cluster.processes for pid in children(self.cluster, node, "attempt")]:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def __enter__(self):
        self.cluster.update("INSERT DATA { <x:a> <x:b> <x:c> }")
        self.thread.start()
        time.sleep(0.3)

    def __exit__(self, *_):
        self.is_over.set()
        self.thread.join()


def things(count, name="s"):
    return "".join(
        f'<{E}{name}{n}> <{E}p> <{E}{name}{(7 * n + 1) % count}> .\n<{E}{name}{n}> <{E}label> "thing {n}" .\n'
        for n in range(count)
    )


def refusals(crowd):
    return collections.Counter(
        body.partition(b'"detail":')[2][:90].decode() for _, _, status, _, body in crowd.record if status >= 300
    ).most_common(3)
