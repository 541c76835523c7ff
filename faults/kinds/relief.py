"""Work moves while files stay: nodes that lose cores, and stand-ins for a node that is away.

These were written with sight of the implementation.
"""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from .. import data
from . import arranged
from .failpoints import restart_all

READS_OF_A_VERSION = 8


@contextmanager
def on_one_core(t: Any, node: Any) -> Iterator[None]:
    """It has two workers."""
    t.strike("one core", node)
    process, cores = node.process, os.sched_getaffinity(0)
    os.sched_setaffinity(process.pid, [min(cores)])
    yield
    if node.process is process:
        os.sched_setaffinity(process.pid, cores)


def rebuild_on(t: Any, count: int, what: str) -> None:
    def has_members(node: str) -> bool:
        run = t.progress.answer("a run starts", [node], lambda at: t.client.start_run(at, True), (202,))
        return len(t.progress.finish(t.others(), run["body"]["run"])["load"]) == count

    t.progress.demand(what, t.others(), has_members)


def short_of_cores(t: Any) -> None:
    """A node that is short does no reasoning, and has others answer its queries. It works again once it has recovered."""
    with on_one_core(t, t.victim()):
        rebuild_on(t, len(t.nodes) - 1, "a node that is short of CPU is relieved")
        t.carry_on()
    rebuild_on(t, len(t.nodes), "a node that has recovered is used again")


def shortage_that_moves(t: Any) -> None:
    """It moves on within runs, and one node dies while another is short."""
    for node in t.ranked() * 2:
        with on_one_core(t, node):
            t.linger(1.5)
    short, victim = t.rng.sample(t.ranked(), 2)
    with on_one_core(t, short):
        t.carry_on()
        t.strike("kill", victim)
        victim.kill()
        t.carry_on(victim)
        victim.start()
    t.carry_on()


def version_made_with_stand_ins(t: Any) -> None:
    """A version that was published while one node was away can be read without any further one."""
    t.ranked()
    arranged.publish(t, t.progress.save(t.others(), "old", data.deep("old", lanes=100))["body"]["version"])
    *_, away, victim = t.ranked()
    version = t.progress.save(t.others(), "new", data.deep("new", lanes=100))["body"]["version"]
    t.strike("kill", away)
    away.kill()
    t.progress.publish(t.others(away), version)
    t.strike("kill", victim)
    victim.kill()
    reader, statuses = t.others(away, victim)[0], list[int]()
    while len(statuses) < READS_OF_A_VERSION and 200 not in statuses:
        statuses.append(t.client.query(reader, "reached", pinned=version)["status"])
        time.sleep(0.2)
    t.require("durable", "a version survives one more machine", 200 in statuses, statuses=statuses)
    away.start()
    victim.start()


def rebuild_in_slices(t: Any) -> None:
    """A rebuild loses an attempt that has saved nothing, and so takes its input in slices. It loses another in the midst of those."""
    t.ranked()
    arranged.publish(t, t.progress.save(t.others(), "wide", data.deep("wide", lanes=500))["body"]["version"])
    restart_all(t, "checkpoint-before-commit=sleep:3000")
    *_, victim = t.ranked()
    nodes = t.others(victim)
    run = t.progress.start_run(nodes, rebuild=True)
    for has_come in (lambda it: it["attempts"], lambda it: len(it["attempts"]) > 1 and it["round"] >= 1):
        t.progress.report("the rebuild gets there", nodes, run, has_come)
        t.strike("kill", victim)
        victim.kill()
        victim.start()
    restart_all(t, None)
    report = t.progress.finish(t.others(), run)
    t.require("the test itself", "an attempt saved nothing", report["attempts"][1]["from_round"] == 0, report=report)
    arranged.read_whole(t, report["version"])
