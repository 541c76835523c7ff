"""Heavy queries, whose tasks run on every node and leave rows on its disk."""

import signal

from ..heavy_queries import HEAVY_QUERIES
from .failpoints import restart_all
from .processes import send

FAILPOINTS = ["query-before-task", "query-before-reading-spilled"]


def begin(t):
    """From now on a node spreads every query, however little data there is."""
    t.cluster.failpoints = "spread-every-query=sleep:0"
    restart_all(t, None)
    t.begin()
    t.workload.analyse()


def kill_tasks(t):
    """What the kernel does when memory is short, again and again."""
    victim = t.victim()
    t.strike("kills of sandboxes", victim)
    for _ in range(20):
        send(victim.sandboxes(), signal.SIGKILL)
        t.linger(0.3)
    t.carry_on()


def conclude(t):
    """The checker would also pass a history in which every heavy query was refused, or none was spread."""
    for name in HEAVY_QUERIES:
        t.progress.answer("a heavy query is answered", t.others(), lambda node: t.client.query(node, name))
    working = [node for node in t.others() if t.client.metric(node, "query_tasks_total")]
    t.require("the test itself", "queries were spread", len(working) > 1, working=working)
    t.workload.stop()
    for node in t.others():
        t.progress.demand(
            "spilled rows vanish", [node], lambda node: t.client.metric(node, "query_spilled_bytes") == 0, pause=0.5
        )
    t.conclude()
