"""Concurrent clients that use a cluster without pause, whatever is happening to it."""

import itertools
import random
import tempfile
import threading

from . import data, look_ups, updates
from .client import Client
from .cluster import make_token
from .heavy_queries import HEAVY_QUERIES
from .queries import QUERIES

FORMS = ("expanded", "canonical")
COUNTING_CLIENTS = 8

# The role that each request needs. Those beyond "read" are sent only with too weak a token, and would be noticed in the
# versions if they had an effect all the same.
GUARDED = [
    ("read", "GET", "/status", None),
    ("read", "GET", "/metrics", None),
    ("read", "GET", "/versions/latest", None),
    ("read", "GET", "/versions/0/triples", None),
    ("read", "GET", "/batches/schema", None),
    ("read", "GET", "/sparql?query=ASK%7B%7D", None),
    ("read", "GET", "/explain?s=%3Cx:s%3E&p=%3Cx:p%3E&o=%3Cx:o%3E", None),
    ("write", "PUT", "/batches/forbidden", b"<x:s> <x:p> <x:o> .\n"),
    ("write", "DELETE", "/batches/schema", None),
    ("write", "POST", "/runs", None),
    ("write", "DELETE", "/runs/1", None),
    ("admin", "GET", "/admin/backup", None),
    ("admin", "PUT", "/admin/rules", b"{}"),
    ("admin", "DELETE", "/admin/nodes/0", None),
    ("admin", "POST", "/admin/recover", b"{}"),
]


class Workload:
    """`nodes` is a list of addresses, which may change. `pace` stretches the pauses between uploads, for long tests."""

    def __init__(self, binary, history, token, nodes, seed, pace=1.0, triples=4000):
        self.binary, self.history, self.nodes, self.seed, self.pace = binary, history, nodes, seed, pace
        self.triples = triples
        self.client = Client(history, token, timeout=5)
        self.saved = []
        self.latest = 0
        self._numbers, self._newest = itertools.count(), 0
        self._stopping = threading.Event()
        self._threads = []

    def start(self):
        for client, pause in [(self.upload, 1.5)] * 3 + [(self.night, 6), (self.withdraw, 15)]:
            self._repeat(client, pause * self.pace)
        self._repeat(self.run, 0.5 * self.pace)
        self._repeat(self.audit, 0.2)
        for node in self.nodes:
            self.watch(node)

    def inquire(self, secret):
        """Adds a client that asks for proofs, and one that tries other tokens."""
        tokens = {role: make_token(self.binary, secret, role) for role in ("read", "write")}
        with tempfile.NamedTemporaryFile("w") as other:
            print("the secret of some other cluster", file=other, flush=True)
            tokens |= {"foreign": make_token(self.binary, other.name), "none": None}
        self._repeat(lambda rng: self.trespass(rng, tokens), 0.1)
        self._repeat(self.explain, 0.3)

    def ask_why(self, kind):
        """Adds a client that asks why the steps of chains are of this class."""
        self._repeat(lambda rng: self.explain(rng, kind), 0.3)

    def pester(self):
        """Adds look-ups: about twelve a second on each node, so that it paces its bulk traffic, and often several at once."""
        for node in self.nodes * 4:
            self._repeat(lambda rng, node=node: self.look_up(rng, node), 0.3)

    def analyse(self):
        """Adds three clients that ask heavy queries, with time to wait for a node that has stopped in their midst."""
        client = Client(self.history, self.client.token, timeout=30)
        for _ in range(3):
            self._repeat(lambda rng: client.query(rng.choice(self.nodes), rng.choice(list(HEAVY_QUERIES))), 0.5)

    def edit(self):
        """Adds clients that send SPARQL updates, and others that read the versions and the changes between them."""
        for client, pause in [(self.update, 0.6)] * 3 + [(self.follow, 0.2), (self.audit, 0.2)]:
            self._repeat(client, pause)

    def tally(self):
        """Adds clients that read counters and write them back, with no condition, and the same readers of versions."""
        for number in range(COUNTING_CLIENTS):
            self._repeat(lambda rng, number=number: self.count(rng, number), 0.4)
        for client in (self.follow, self.audit):
            self._repeat(client, 0.2)

    def store(self):
        """Adds clients of the Graph Store Protocol, one that withdraws their writes, and the same readers of changes."""
        readers = [(self.read_graph, 0.2), (self.follow, 0.2), (self.audit, 0.2)]
        for client, pause in [(self.write_graph, 0.6)] * 3 + [(self.withdraw, 3)] + readers:
            self._repeat(client, pause)

    def watch(self, node):
        """Each node has a reader of its own, so that a request is waiting whenever a paused node wakes."""
        self._repeat(lambda rng: self.read(rng, node), 0.2)

    def stop(self):
        self._stopping.set()
        for thread in self._threads:
            thread.join()

    def _repeat(self, client, pause):
        rng = random.Random(f"{self.seed}/client/{len(self._threads)}")

        def loop():
            while not self._stopping.wait(rng.uniform(0, 2 * pause)):
                client(rng)

        self._threads.append(threading.Thread(target=loop, daemon=True))
        self._threads[-1].start()

    def _save(self, rng, batch, text, repeat=1):
        """Retries on other nodes, as a real client would."""
        while not self._stopping.is_set():
            status = self.client.put(rng.choice(self.nodes), batch, text, repeat=repeat)["status"]
            if status not in (None, 503):
                return status in (200, 201)
            self._stopping.wait(0.3)
        return False

    def upload(self, rng):
        number = self._newest = next(self._numbers)
        batch = f"batch-{number}"
        text, other = data.linked(self.seed, number), data.linked(self.seed, number, "x")
        repeat = 2000 if rng.random() < 0.05 else 1
        manner = rng.choice(["plain"] * 4 + ["bad", "half", "twice", "race", "conflict", "abandon", "empty"])
        if manner in ("bad", "half"):
            self.client.put(rng.choice(self.nodes), batch, other, flaw=manner, repeat=repeat)
            self.client.batch(rng.choice(self.nodes), batch)
        if manner == "abandon":
            self.client.put(rng.choice(self.nodes), batch, text)
            return
        if manner == "empty":
            self._save(rng, f"empty-{number}", b"")
        if manner == "race":
            rival = threading.Thread(target=self.client.put, args=(rng.choice(self.nodes), batch, other))
            rival.start()
        if self._save(rng, batch, text, repeat):
            self.saved.append(batch)
        if manner == "race":
            rival.join()
        if manner in ("twice", "conflict"):
            self._save(rng, batch, text if manner == "twice" else other, repeat)
        self.client.batch(rng.choice(self.nodes), batch)

    def update(self, rng):
        """Retries under the same id, and then reads what it has written."""
        batch, operations, if_match = f"update-{next(self._numbers)}", updates.draw(rng), None
        if rng.random() < 0.25 and (seen := self.client.version(rng.choice(self.nodes)))["status"] == 200:
            operations, if_match = updates.reversal(rng), seen["body"]["version"]
        self._update(rng, batch, operations, if_match)
        self.client.query(rng.choice(self.nodes), "reached")

    def count(self, rng, client):
        self._update(rng, f"count-{client}-{next(self._numbers)}", updates.draw_count(rng), None)
        self.client.graph(rng.choice(self.nodes), updates.COUNTER_GRAPH)

    def _update(self, rng, batch, operations, if_match):
        wait, answers_wanted = rng.random() < 0.7, rng.choice([1, 1, 2])
        while answers_wanted and not self._stopping.is_set():
            if self.client.update(rng.choice(self.nodes), batch, operations, wait, if_match)["status"] in (None, 503):
                self._stopping.wait(0.3)
            else:
                answers_wanted -= 1

    def write_graph(self, rng):
        """Retries under the same id, and then reads the graph. A write that is known to be published may be withdrawn."""
        batch, write = f"write-{next(self._numbers)}", updates.draw_write(rng)
        wait, answers_wanted = rng.random() < 0.7, rng.choice([1, 1, 2])
        while answers_wanted and not self._stopping.is_set():
            status = self.client.store(rng.choice(self.nodes), batch, *write, wait)["status"]
            if status in (None, 503):
                self._stopping.wait(0.3)
            elif not (answers_wanted := answers_wanted - 1) and status in (200, 201):
                self.saved.append(batch)
        self.client.graph(rng.choice(self.nodes), write[1])

    def read_graph(self, rng):
        self.client.graph(rng.choice(self.nodes), rng.choice(updates.GRAPHS))

    def follow(self, rng):
        pinned = max(0, self.latest + rng.choice([-1, 0, 0, 0, 1]))
        since = max(0, pinned - rng.choice([1, 1, 1, 2, 4]))
        self.client.changes(rng.choice(self.nodes), since, pinned, rng.choice(FORMS))

    def night(self, rng):
        night = sum(batch.startswith("night") for batch in self.saved)
        if self._save(rng, f"night-{night}", data.generated(self.binary, self.seed, night, self.triples)):
            self.saved.append(f"night-{night}")

    def withdraw(self, rng):
        """Now an old batch, now one that no version holds yet."""
        if self.saved:
            self.client.withdraw(rng.choice(self.nodes), rng.choice([self.saved[-1], rng.choice(self.saved)]))

    def run(self, rng):
        started = self.client.start_run(rng.choice(self.nodes), rebuild=rng.random() < 0.04)
        if started["status"] == 202:
            self._stopping.wait(0.3)
            self.client.run(rng.choice(self.nodes), started["body"]["run"])

    def audit(self, rng):
        """Exports every version that it can, since the next rebuild would hide a wrong one."""
        node = rng.choice(self.nodes)
        seen = self.client.version(node)
        if seen["status"] == 200 and (latest := seen["body"]["version"]) > self.latest:
            if self.client.export(node, latest, rng.choice(FORMS))["status"] == 200:
                self.latest = latest

    def trespass(self, rng, tokens):
        role, (needs, *request) = rng.choice(sorted(tokens)), rng.choice(GUARDED)
        if role == needs == "write":
            # The one write that changes nothing for the other clients.
            request = "PUT", "/batches/schema", data.SCHEMA
        self.client.access(rng.choice(self.nodes), role, tokens[role], needs, *request)

    def explain(self, rng, kind=":Step"):
        self.client.explain(rng.choice(self.nodes), data.perhaps_derived(rng, len(self.saved), kind))

    def look_up(self, rng, node):
        pinned = max(0, self.latest - rng.randrange(3)) if rng.random() < 0.15 else None
        self.client.query(node, look_ups.draw(rng, self._newest), pinned)

    def read(self, rng, node):
        recent = max(0, self.latest + rng.choice([-4, -2, -1, 0, 0, 1]))
        reads = [
            (12, lambda: self.client.version(node)),
            (2, lambda: self.client.version(node, rng.randint(0, self.latest + 1))),
            (6, lambda: self.client.query(node, rng.choice(list(QUERIES)))),
            (2, lambda: self.client.query(node, rng.choice(list(QUERIES)), recent)),
            (0.5, lambda: self.client.export(node, recent, rng.choice(FORMS))),
            (3, lambda: self.client.batch(node, rng.choice(self.saved[-5:] or ["never-sent"]))),
        ]
        weights, requests = zip(*reads)
        rng.choices(requests, weights)[0]()
