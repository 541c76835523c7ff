"""Demands on a cluster that must be met in time. Each goes into the history, where the checker finds those that were not."""

import itertools
import time

from . import data
from .client import Client
from .workload import FORMS

# Far beyond the aims of seconds: this tells stuck from slow, on a machine busy with other things.
DEADLINE = 120


class Unmet(Exception):
    """Ends a test early. The demand is in the history already."""


class Progress:
    def __init__(self, history, token):
        self.history = history
        self.client = Client(history, token, timeout=20)
        self._numbers = itertools.count()

    def demand(self, what, nodes, attempt, pause=0.1):
        """Tries `attempt` on the nodes in turn until it gives something."""
        start = self.history.now()
        for node in itertools.cycle(nodes):
            if result := attempt(node):
                self.history.add("demand", start=start, what=what, met=True)
                return result
            if self.history.now() - start > DEADLINE:
                self.history.add("demand", start=start, what=what, met=False, nodes=list(map(str, nodes)))
                raise Unmet(what)
            time.sleep(pause)

    def answer(self, what, nodes, request, statuses=(200,)):
        return self.demand(what, nodes, lambda node: (event := request(node))["status"] in statuses and event)

    def save(self, nodes, batch=None, text=None, repeat=1):
        """Returns the acknowledgement; by default that of a new, deep batch."""
        batch = batch or f"probe-{next(self._numbers)}"
        text = data.deep(batch, lanes=1) if text is None else text
        return self.answer(
            "a batch is taken", nodes, lambda node: self.client.put(node, batch, text, repeat=repeat), (200, 201)
        )

    def latest(self, nodes):
        return self.answer("the version is told", nodes, self.client.version)["body"]["version"]

    def publish(self, nodes, version, rebuild=False):
        def published(node):
            seen = self.client.version(node)
            if seen["status"] == 200 and seen["body"]["version"] >= version:
                return True
            self.client.start_run(node, rebuild)

        self.demand("the next version is published", nodes, published)

    def start_run(self, nodes, rebuild):
        """Starts a run of its own, in a cluster with no other clients."""
        self.status("the earlier run ends", nodes, lambda status: status["run"] is None)
        return self.answer("a run starts", nodes, lambda node: self.client.start_run(node, rebuild), (202,))["body"][
            "run"
        ]

    def report(self, what, nodes, run, holds):
        """The run's report, as soon as it is as wanted or the run is over."""

        def attempt(node):
            told = self.client.run(node, run)
            return (
                told["status"] == 200 and (holds(told["body"]) or told["body"]["state"] != "running") and told["body"]
            )

        return self.demand(what, nodes, attempt, pause=0.01)

    def finish(self, nodes, run):
        return self.report("the run ends", nodes, run, lambda report: False)

    def export(self, nodes, form="canonical"):
        def exported(node):
            seen = self.client.version(node)
            return seen["status"] == 200 and self.client.export(node, seen["body"]["version"], form)["status"] == 200

        self.demand("the latest version is exported", nodes, exported)

    def whole_job(self, nodes):
        self.publish(nodes, self.save(nodes)["body"]["version"])
        self.export(nodes)

    def status(self, what, nodes, holds=lambda status: True):
        return self.demand(
            what,
            nodes,
            lambda node: (s := self.client.status(node))["status"] == 200 and holds(s["body"]) and s["body"],
        )

    def healthy(self, nodes):
        """These nodes serve, are all the voters there are, and hold every copy."""

        def whole(status):
            members = [node for node in status["nodes"] if node["address"] in nodes]
            others = [node for node in status["nodes"] if node["address"] not in nodes]
            return (
                status["under_replicated"] == 0
                and sum(node["live"] for node in members) == len(nodes)
                and sum(node["voter"] for node in members) >= min(5, len(nodes) - 1 + len(nodes) % 2)
                and all(node["gone"] for node in others)
            )

        for node in nodes:
            self.demand("the node is ready", [node], self.client.ready)
        return self.status("all voters and copies are back", nodes, whole)

    def conclude(self, nodes):
        """Once faults and clients have stopped: the cluster works, on every node, and still has all it ever acknowledged."""
        self.healthy(nodes)
        self._settle_doubts(nodes)
        self.whole_job(nodes)
        for node, form in zip(nodes, itertools.cycle(FORMS)):
            self.export([node], form)
            self.answer("a query is answered", [node], lambda node: self.client.query(node, "reached"))
        # Only a rebuild reads the saved batches themselves.
        self.finish(nodes, self.start_run(nodes, rebuild=True))
        self.export(nodes)
        self.healthy(nodes)

    def read_records(self, nodes):
        for version in range(self.latest(nodes) + 1):
            self.answer("a version's record is told", nodes, lambda node: self.client.version(node, version))
        for batch in {event["batch"] for event in list(self.history.events) if event["kind"] == "withdraw"}:
            self.answer("a withdrawal is told", nodes, lambda node: self.client.withdrawal(node, batch), (200, 404))

    def _settle_doubts(self, nodes):
        """Sends again each batch that was never answered for, which tells the checker what its id stands for."""
        puts = [event for event in list(self.history.events) if event["kind"] == "put" and not event["flaw"]]
        answered = {put["batch"] for put in puts if put["status"] in (200, 201)}
        for batch, content, lines in sorted(
            {(p["batch"], p["content"], p["lines"]) for p in puts if p["batch"] not in answered}
        ):
            text, repeat = self.history.sent(content, lines)
            self.answer(
                "a batch is taken",
                nodes,
                lambda node: self.client.put(node, batch, text, repeat=repeat),
                (200, 201, 409),
            )
