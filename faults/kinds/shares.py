"""What a node shares out: its link while it is queried, and its room for exports. And a run that keeps its guard."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from .. import data, look_ups
from .failpoints import restart_all

LINK_MBIT = 20


def save_wide(t, lanes):
    name = f"wide-{len(t.history.events)}"
    version = t.progress.save(t.others(), name, data.deep(name, lanes))["body"]["version"]
    t.progress.publish(t.others(), version)
    return version


@contextmanager
def queried(t):
    """Each node gets up to twenty look-ups a second."""
    done = threading.Event()

    def ask(node, rng):
        while not done.wait(0.1):
            t.client.query(node, look_ups.draw(rng, 0))

    with ThreadPoolExecutor(2 * len(t.nodes)) as pool:
        askers = [pool.submit(ask, node, t.side_rng()) for node in t.others() * 2]
        try:
            time.sleep(2)
            yield
        finally:
            done.set()
    for asker in askers:
        asker.result()


def share_of_link(t, node, version):
    """How much of its link the node used, on average, while it sent an export. Headers and queries count too."""

    def sent():
        lines = Path("/proc/net/dev").read_text().splitlines()
        return next(int(line.split(":")[1].split()[0]) for line in lines if f"to{node.number}:" in line)

    before, start = sent(), t.history.now()
    told = t.progress.answer("it is exported", [node.address], lambda at: t.client.export(at, version, "canonical"))
    return (sent() - before) * 8 / (told["end"] - start) / (LINK_MBIT * 1e6)


def paced_links(t):
    """Nodes are told that their links are slow. Only queries make them act on it, and a paced run survives a kill."""
    os.environ["TESSERA_LINK_MBIT"] = str(LINK_MBIT)
    restart_all(t, None)
    version = save_wide(t, lanes=600)
    victim, *_, node = t.ranked()
    share = share_of_link(t, node, version)
    t.require("paced", "nothing is held back without queries", share > 1, share=share)
    with queried(t):
        # 70%, and a tenth of the link for the queries themselves, heartbeats and the packets' headers.
        share = share_of_link(t, node, version)
        t.require("paced", "an export leaves queries their part of the link", share < 0.8, share=share)
        run = t.progress.start_run(t.others(), rebuild=True)
        t.progress.report("the run reaches round 3", t.others(), run, lambda report: report["round"] >= 3)
        t.strike("kill", victim)
        victim.kill()
        t.carry_on(victim)
        victim.start()
        t.ranked()
    del os.environ["TESSERA_LINK_MBIT"]
    restart_all(t, None)


def crowd_of_exports(t):
    """More than a node has room for, while another node dies. Each is whole, broken off or a 503, and the room comes back."""
    version = save_wide(t, lanes=600)
    node, victim = t.rng.sample(t.ranked(), 2)

    def export_slowly():
        return t.client.export(node.address, version, "canonical", meanwhile=lambda: time.sleep(5))

    with ThreadPoolExecutor(24) as pool:
        crowd = [pool.submit(export_slowly) for _ in range(24)]
        time.sleep(1)
        t.strike("kill", victim)
        victim.kill()
        t.progress.answer("a query is answered", [node.address], lambda at: t.client.query(at, "batches"))
    statuses = [export.result()["status"] for export in crowd]
    t.require("bounded", "exports beyond a node's share get 503", 503 in statuses, statuses=statuses)
    t.progress.export([node.address])
    victim.start()


def guard_between_attempts(t):
    """A run has been set back once. Withdrawals then wait at the door while its coordinator dies, and cost it nothing."""
    # Otherwise the run may be over before the kill, since the workers run ahead of the chains' later rounds.
    restart_all(t, "worker-after-round=sleep:30")
    nodes, name = t.others(), f"guarded-{len(t.history.events)}"
    coordinator = t.ranked()[0]
    others, batches = t.others(coordinator), [f"{name}-{number}" for number in range(5)]
    t.progress.save(nodes, name, data.ntriples(data.chains(name, 0, 600, 3) + data.starts(name, 3)))
    for batch in batches:
        t.progress.save(nodes, batch, f"<x:{batch}> <x:p> <x:o> .\n".encode())
    run = t.progress.start_run(nodes, rebuild=True)

    def withdraw(batch):
        return t.progress.answer("a batch is withdrawn", others, lambda node: t.client.withdraw(node, batch), (202,))

    def reaches_round_20(attempts):
        def is_there(report):
            return len(report["attempts"]) >= attempts and report["attempts"][-1]["last_round"] >= 20

        return t.progress.report("the run reaches round 20", nodes, run, is_there)

    first = reaches_round_20(1)
    withdraw(batches.pop())
    before = reaches_round_20(len(first["attempts"]) + 1)
    with ThreadPoolExecutor(len(batches)) as pool:
        waiting = pool.map(withdraw, batches)
        time.sleep(0.1)
        t.strike("kill", coordinator)
        coordinator.kill()
        after = t.progress.finish(others, run)
        named = {told["body"]["version"] for told in waiting}
    later = after["attempts"][len(before["attempts"]) :]
    t.require("the test itself", "the kill fell within the run", later, report=after)
    is_kept = all(attempt["from_round"] >= 17 for attempt in later) and named == {after["version"] + 1}
    t.require("progress", "a run stays guarded between attempts", is_kept, report=after, named=sorted(named))
    coordinator.start()
    t.carry_on()
