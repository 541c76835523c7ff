"""More requests than the nodes can answer."""

import os
import subprocess
import uuid
from collections.abc import Callable

from .. import data
from ..cluster import make_token
from ..crowd import Request, crowd
from ..trial import Trial

CLIENTS = 800
GREEDY_CLIENTS, MODEST_CLIENTS = 150, 4
# So that the crowd is too much on any machine, and leaves the other processors to other scenarios.
PROCESSORS = 2
LOOK_UP = Request(
    "query",
    f"SELECT ?o {{ {data.term(':Reached')} {data.term('owl:onProperty')} ?o }}",
    f"o\r\n{data.EX}next\r\n".encode(),
)


def kill_at_full_load(coordinator: bool) -> Callable[[Trial], None]:
    def fault(t: Trial) -> None:
        victim = t.ranked()[0 if coordinator else -1]
        processors = ",".join(map(str, sorted(os.sched_getaffinity(0))[-PROCESSORS:]))
        for node in t.nodes:
            # It also fails if a thread ends meanwhile.
            confine = ["taskset", "--all-tasks", "--cpu-list", "--pid", processors, str(node.process.pid)]
            subprocess.run(confine, capture_output=True, check=False)
        with crowd(t.others(), CLIENTS, lambda: LOOK_UP, t.cluster.token) as answers:

            def is_served(since: int) -> bool:
                return sum(answer.status == 200 for answer in answers[since:]) >= 2 * CLIENTS

            t.progress.demand("the crowd is served", [0], is_served)
            t.strike("kill at full load", victim)
            with t.timing("publish a batch after a kill at full load"):
                victim.kill()
                t.notice(victim)
                others, name = t.others(victim), f"amid-{len(t.history.events)}"
                saved = t.progress.save(others, name, data.ntriples([f":{name} rdf:type :Reached"]))
                t.progress.publish(others, saved["body"]["version"])
            t.progress.demand("the crowd is served without that node", [len(answers)], is_served)
        wrong = [repr(answer) for answer in answers if answer.is_wrong or answer.status not in (0, 200, 503)]
        t.require("exact", "the crowd gets right answers or 503", not wrong, wrong=wrong[:3])
        victim.start()

    return fault


def draw_new_look_up() -> Request:
    """No node can remember its answer, so an owner has to be asked."""
    return Request("query", f"SELECT ?o {{ <urn:uuid:{uuid.uuid4()}> ?p ?o }}", b"o\r\n")


def only_the_greedy_are_shed(t: Trial) -> None:
    """One token keeps a node's queue standing, and another asks it little. Slow owners make that so on any machine."""
    t.cluster.failpoints = "owner-before-answer=sleep:50"
    for each in t.nodes:
        each.kill()
        each.start()
    node = t.ranked()[-1].address
    other = make_token(t.cluster.binary, t.cluster.secret, "read")
    with (
        crowd([node], GREEDY_CLIENTS, draw_new_look_up, t.cluster.token) as greedy,
        crowd([node], MODEST_CLIENTS, draw_new_look_up, other) as modest,
    ):

        def has_gone_on(_: None) -> bool:
            return sum(answer.status == 503 for answer in greedy) >= 4 * GREEDY_CLIENTS and len(modest) >= 50

        t.progress.demand("the excess of an overload is refused", [None], has_gone_on)
    wrong = [repr(answer) for answer in greedy + modest if answer.is_wrong or answer.status not in (0, 200, 503)]
    t.require("exact", "both get right answers or 503", not wrong, wrong=wrong[:3])
    shed = [repr(answer) for answer in modest if b"too many queries" in answer.body]
    t.require("fair", "one token's overload has no query of another refused", not shed, count=len(shed), shed=shed[:3])
