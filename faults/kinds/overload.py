"""More requests than the nodes can answer."""

import os
import subprocess
from collections.abc import Callable

from .. import data
from ..crowd import Request, crowd
from ..trial import Trial

CLIENTS = 800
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
