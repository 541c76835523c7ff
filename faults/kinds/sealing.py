"""Nodes seal nearly every record at once, so that every promise is tried on sealed records and packed chunks."""

import itertools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .. import data
from ..trial import Trial
from .failpoints import fault_at, has_struck, restart_all

FAILPOINTS = ["seal-after-pack", "seal-before-commit", "seal-after-commit"]
AT_EACH_MOMENT = [fault_at(name, action) for name in FAILPOINTS for action in ("crash", "stop")]
SENDERS = 6

_numbers = itertools.count()


def begin(t: Trial) -> None:
    t.cluster.settings = {"TESSERA_VOLUME_RECORDS": "3"}
    restart_all(t, None)
    t.begin()


def crash_in_a_group(name: str) -> Callable[[Trial], None]:
    """A node crashes while it saves several batches together. Their senders turn to the others."""

    def fault(t: Trial) -> None:
        victim = t.victim()
        mark, nodes = victim.log.stat().st_size, [victim.address, *t.others(victim)]
        victim.kill()
        victim.start(f"{name}=crash@1")
        t.progress.demand("the node is ready", [victim.address], t.client.ready)

        def save(number: int) -> None:
            t.progress.save(nodes, f"together-{number}", data.ntriples([f":together-{number} :holds :sample"]))

        def has_crashed(_: None) -> bool:
            with ThreadPoolExecutor(SENDERS) as senders:
                list(senders.map(save, itertools.islice(_numbers, SENDERS)))
            return bool(has_struck(victim, name, mark))

        t.strike("crash in a group", victim, failpoint=name)
        t.progress.demand(f"the failpoint {name} is reached", [None], has_crashed)
        t.progress.whole_job(t.others())

    return fault


IN_GROUPS = [crash_in_a_group(name) for name in ("group-before-save", "group-after-save")]
