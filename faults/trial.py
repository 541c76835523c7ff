"""One cluster under test, with what every fault needs: choosing victims, noting faults, and waiting on conditions."""

import random
import signal
import time
from contextlib import contextmanager, suppress

from . import data, updates
from .client import Client
from .cluster import Cluster
from .history import History
from .progress import Progress, Unmet
from .workload import COUNTING_CLIENTS, Workload

# Seconds for which a cluster is seen to wait for an operator.
NO_TIMER_WITHIN = 16


def addresses(nodes):
    return [node.address for node in nodes]


def numbers(nodes):
    return [node.number for node in nodes]


class Trial:
    def __init__(self, binary, history, seed, size, false_clocks, pace, triples, zones=""):
        self.history = history
        self.rng = random.Random(f"{seed}/faults")
        self.cluster = Cluster(binary, history, size, false_clocks, zones)
        self.nodes, self.network = self.cluster.nodes, self.cluster.network
        self.progress = Progress(history, self.cluster.token)
        self.client = self.progress.client
        self.workload = Workload(binary, history, self.cluster.token, self.cluster.addresses, seed, pace, triples)
        # Other clients, which only the scenarios of nights have.
        self.nights = None

    def begin(self):
        everyone = self.others()
        self.progress.demand(
            "the cluster is created",
            everyone,
            lambda node: self.cluster.command(node, "init", f"--nodes={len(everyone)}"),
        )
        version = self.progress.save(everyone, "schema", data.SCHEMA)["body"]["version"]
        # As yet this batch is all there is on the disks.
        copies = [len(paths) for paths in self.cluster.copies().values()]
        self.require("saved", "an acknowledged batch is on three disks", min(copies, default=0) >= 3, copies=copies)
        self.progress.publish(everyone, version)

    def begin_counting(self):
        self.begin()
        self.progress.demand(
            "the counters' axiom is published",
            self.others(),
            lambda node: self.client.update(node, "axiom", updates.COUNTER_AXIOM, True, None)["status"] == 200,
        )
        self.workload.tally()

    def conclude_counting(self):
        """No client may starve: each must get ten more updates through, while all the others go on."""
        first = len(self.history.events)

        def none_starves(_):
            done = {it["batch"] for it in self.history.events[first:] if it["kind"] == "update" and it["status"] == 200}
            return all(sum(it.startswith(f"count-{client}-") for it in done) >= 10 for client in range(COUNTING_CLIENTS))

        self.progress.demand("every client's updates of the counters get through", [None], none_starves)
        self.conclude()

    def conclude(self):
        self.workload.stop()
        self.progress.conclude(self.others())
        # The disks themselves, not what the cluster says of them.
        self.progress.demand(
            "no file is left with one copy",
            [None],
            lambda _: min(map(len, self.cluster.copies().values())) > 1,
            pause=0.5,
        )

    def conclude_updates(self):
        """The checker would also pass a history in which no update and no change got through."""

        def has_each_kind(_):
            done = [event for event in list(self.history.events) if event.get("status") == 200]
            conditions = {event["if_match"] is None for event in done if event["kind"] == "update"}
            has_counts = any(it["kind"] == "update" and "added" in it["body"] for it in done)
            has_changes = any(it["kind"] == "changes" and it["digest"][0] != "0" for it in done)
            return len(conditions) == 2 and has_counts and has_changes

        self.progress.demand("updates are published, and their changes read", [None], has_each_kind)
        self.conclude()

    def conclude_graph_store(self):
        """As above: each method must have got through, a graph must have been read, and a write withdrawn."""

        def has_each_kind(_):
            done = [event for event in list(self.history.events) if event.get("status") in (200, 201, 202)]
            kinds = {it.get("method", it["kind"]) for it in done if it.get("batch", "write-").startswith("write-")}
            return kinds >= {"PUT", "POST", "DELETE", "graph", "changes", "withdraw"}

        self.progress.demand("graphs are written and read, and writes withdrawn", [None], has_each_kind)
        self.conclude()

    def read_records(self):
        """A restored cluster is not the one whose history this is."""
        if not self.cluster.replaced:
            self.progress.read_records(self.others())

    def aside(self, name):
        """For requests whose answers the checker would not allow, such as a failed run's. Their demands still count."""
        progress = Progress(self.history, self.cluster.token)
        progress.client = Client(History(self.history.folder / name), self.cluster.token, progress.client.timeout)
        return progress

    def repaired(self, spoiled):
        """Waits until no spoiled file (a path, with its bytes) is left as it was."""

        def unchanged(path):
            with suppress(FileNotFoundError):
                return path.read_bytes() == spoiled[path]

        with self.timing("find spoiled files"):
            self.progress.demand(
                "spoiled files are found", [None], lambda _: not any(map(unchanged, spoiled)), pause=0.5
            )

    def others(self, *victims):
        return addresses(node for node in self.nodes if node not in victims)

    def ranked(self):
        """Waits until earlier faults are made good, and returns the coordinator, then the other voters, then the rest."""
        status = self.progress.healthy(self.others())
        roles = {node["address"]: (not node["leader"], not node["voter"]) for node in status["nodes"]}
        return sorted(self.rng.sample(self.nodes, len(self.nodes)), key=lambda node: roles[node.address])

    def victim(self):
        """The coordinator half of the time."""
        ranked = self.ranked()
        self.linger(1)
        return self.rng.choice([ranked[0], self.rng.choice(ranked[1:])])

    def side_rng(self):
        """For draws whose number depends on timing, which would otherwise shift the rest of the schedule."""
        return random.Random(self.rng.random())

    def linger(self, at_most):
        time.sleep(self.rng.uniform(0, at_most))

    def strike(self, fault, *victims, **details):
        self.history.add("fault", fault=fault, nodes=addresses(victims), **details)

    def require(self, promise, what, holds, **details):
        self.history.add("demand", promise=promise, what=what, met=bool(holds), **details)
        if not holds:
            raise Unmet(what)

    @contextmanager
    def timing(self, what):
        start = self.history.now()
        yield
        self.history.add("timing", start=start, what=what)

    @contextmanager
    def paused(self, *nodes):
        for node in nodes:
            node.signal(signal.SIGSTOP)
        for node in nodes:
            node.wait_until_stopped()
        yield
        for node in nodes:
            node.signal(signal.SIGCONT)

    def operate(self, *arguments, without=None):
        what = f"`admin {arguments[0]}` succeeds"
        self.progress.demand(what, self.others(without), lambda node: self.cluster.command(node, "admin", *arguments))

    def waits_only_for(self, node, voter):
        return f"more of the voters ({voter.address})" in self.client.waits_for(node)

    def go_on_without(self, voter):
        """After a stop of the whole cluster, the others name a voter that stays away, and answer 503 until they are overridden."""
        others = self.others(voter)
        for node in others:
            self.progress.demand("the missing voter is named", [node], lambda node: self.waits_only_for(node, voter))
        until = self.history.now() + NO_TIMER_WITHIN
        while self.history.now() < until:
            told = [self.client.version(node) for node in others]
            waits = all(event["status"] == 503 for event in told)
            self.require("saved", "nobody goes on without a voter that may know more", waits, told=told)
            time.sleep(0.5)
        self.operate("recover", "--accept-data-loss", without=voter)

    def notice(self, victim, what="notice a failure"):
        def is_down(status):
            return not any(node["live"] for node in status["nodes"] if node["address"] == victim.address)

        with self.timing(what):
            self.progress.status("the failure is noticed", self.others(victim), is_down)

    def carry_on(self, *victims):
        """The whole job must go on without the victims: with three machines left, batches too."""
        others = self.others(*victims)
        if len(others) >= 3:
            self.progress.whole_job(others)
        else:
            self.progress.export(others)
