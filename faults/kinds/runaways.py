"""Runs that are cancelled, and runs that would never end."""

import threading

from .. import data
from .processes import storm


def cancellations(t):
    """Runs are cancelled at any moment, some too late and some twice, while nodes fail."""
    t.ranked()
    nodes, rng, over = t.others(), t.side_rng(), threading.Event()

    def cancel_again_and_again():
        while not over.wait(rng.uniform(0, 0.5)):
            status = t.client.status(rng.choice(nodes))
            if run := status["status"] == 200 and status["body"]["last_run"]:
                t.client.cancel(rng.choice(nodes), run)
                t.client.run(rng.choice(nodes), run)

    def outcomes():
        return {event["status"] for event in list(t.history.events) if event["kind"] == "cancel"}

    t.strike("hail of cancellations")
    curator = threading.Thread(target=cancel_again_and_again, daemon=True)
    curator.start()
    try:
        storm(t)
        t.progress.demand("a run is cancelled", [None], lambda _: 200 in outcomes())
    finally:
        over.set()
        curator.join()
    t.carry_on()


def runaway(t):
    """A run with an exploding batch is cancelled. The next stops by itself, although its coordinator dies."""
    coordinator = t.ranked()[0]
    nodes, others, aside = t.others(), t.others(coordinator), t.aside("runaway")
    for node in t.nodes:
        node.fill_disk(128 << 20)
    t.strike("exploding batch")
    version = t.progress.save(nodes, "exploding", data.exploding("link"))["body"]["version"]

    def under_way():
        run = t.progress.start_run(nodes, rebuild=False)
        t.progress.report("the run is under way", nodes, run, lambda report: report["round"] >= 3)
        return run

    run = under_way()
    t.progress.answer("the run is cancelled", others, lambda node: t.client.cancel(node, run))
    t.progress.demand("its processes end", [None], lambda _: not any(node.children() for node in t.nodes))
    t.client.run(coordinator.address, run)

    run = under_way()
    t.strike("kill", coordinator)
    coordinator.kill()
    report = aside.finish(others, run)
    names = ["rule rdfp4", data.term(":within")]
    is_explained = report["state"] == "failed" and all(name in report["error"] for name in names)
    t.require("stopped", "a runaway stops by itself, and names its rule and predicate", is_explained, report=report)
    t.require("exact", "a run that was stopped publishes nothing", t.progress.latest(others) < version)

    coordinator.start()
    t.progress.answer("the batch is withdrawn", nodes, lambda node: t.client.withdraw(node, "exploding"), (202,))
    # The disks are still small, so what the runs took must have been given back.
    t.carry_on()
    for node in t.nodes:
        node.make_room()
