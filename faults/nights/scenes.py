"""How a trial of nights begins and ends, and one that plays each kind of request in turn."""

import json
import os
import random
import subprocess
from collections.abc import Callable
from pathlib import Path

from ..kinds import failpoints, purges
from ..trial import Trial
from . import dumps
from .clients import DATASET, Clients

FAILPOINTS = ["release-while-reading", "release-after-picking", "fold-before-commit", "draft-after-publication"]


def prepare(t: Trial) -> Clients:
    t.begin()
    t.nights = clients = Clients(t)
    clients.must("admin", "archive", str(archive(t)))
    clients.begin()
    return clients


def clients_of(t: Trial) -> Clients:
    assert isinstance(t.nights, Clients)
    return t.nights


def archive(t: Trial) -> Path:
    return t.cluster.scratch / "archive"


def begin(t: Trial) -> None:
    prepare(t).start()


def crash_at(name: str) -> Callable[[Trial], None]:
    """Each purge shortens the chains of releases, so erasures wait while a fold is to be reached."""

    def fault(t: Trial) -> None:
        clients_of(t).may_erase = not name.startswith("fold")
        failpoints.fault_at(name, "crash")(t)
        clients_of(t).may_erase = True

    return fault


def look_everywhere(t: Trial) -> None:
    for node in t.others():
        for dataset in (None, DATASET):
            t.progress.answer(
                "a query is answered", [node], lambda it, dataset=dataset: clients_of(t).look(it, dataset)
            )


def folded_releases(t: Trial) -> set[str]:
    command = [t.cluster.binary, "batches", "--json"]
    settings = {"TESSERA_URL": ",".join(f"http://{it}" for it in t.others()), "TESSERA_TOKEN": t.cluster.token}
    listed = subprocess.run(command, env=os.environ | settings, capture_output=True, check=True).stdout
    return {it["batch"] for it in map(json.loads, listed.splitlines()) if (it.get("folded") or {}).get("is_rewritten")}


def nights_until_a_fold(t: Trial, rng: random.Random, form: str = "files") -> None:
    """The records must show it. A run that begins before they do makes the fold start again."""
    earlier = folded_releases(t)

    def is_folded(_: None) -> bool:
        clients_of(t).lab_night(rng, form)
        return bool(folded_releases(t) - earlier)

    t.progress.demand("a chain of releases is folded", [None], is_folded)


def conclude(t: Trial) -> None:
    """Whatever the clients have not got to is made up for. Then only the batches are left to go by, and then only a backup."""
    clients, rng = clients_of(t), t.side_rng()
    clients.stop()
    t.ranked()
    if not clients.erased:
        clients.erase(rng)
    clients.clinic_night(rng)
    nights_until_a_fold(t, rng)
    look_everywhere(t)
    t.conclude()
    look_everywhere(t)
    clients.must("verify")
    backup = t.cluster.scratch / "backup"
    clients.must("backup", str(backup))
    for folder in (*(node.data for node in t.nodes), archive(t), backup):
        purges.is_erased(t, folder.name, folder, clients.erased)
    kept = next(it for it in map(dumps.donor, range(dumps.DONORS)) if it not in clients.erased)
    t.require("the test itself", "the search finds a donor who is not erased", purges.files_with(backup, [kept]))

    t.read_records()
    last = t.progress.latest(t.others())
    t.cluster.replace(3)
    t.progress.demand("the cluster is created", t.others(), lambda node: t.cluster.command(node, "init", "--nodes=3"))
    clients.must("restore", str(backup), "--last-seen", str(last))
    look_everywhere(t)
    clients.lab_night(rng, "parts")
    clients.clinic_night(rng)
    look_everywhere(t)
    t.progress.read_records(t.others())


def each_in_turn(t: Trial) -> None:
    """For planted bugs: a correction and an erased donor are each followed by a release, and a fold by a rebuild."""
    clients, rng = clients_of(t), t.side_rng()
    name = dumps.donor(1)
    clients.edit("lab", [(False, dumps.row(name, "name", f'"{name}"')), (True, dumps.row("reading0", "is", '"0"'))])
    clients.erase(rng)
    clients.lab_night(rng, "files")
    # A whole release would bring back what a fold has lost.
    nights_until_a_fold(t, rng, "patch")
    t.progress.finish(t.others(), t.progress.start_run(t.others(), rebuild=True))
    look_everywhere(t)


def erasure_with_two_apart(t: Trial) -> None:
    """Two followers cannot reach each other. In a purge, all nodes exchange what the releases have deleted, and the terms of a tag."""
    clients, rng = clients_of(t), t.side_rng()
    for _ in range(3):
        clients.lab_night(rng, "files")
        clients.clinic_night(rng)
    clients.tag(rng)
    a, b = t.rng.sample(t.ranked()[1:], 2)
    t.strike("two apart in a purge", a, b)
    t.network.cut([a.number], [b.number])
    clients.erase(rng)
    for node in t.nodes:
        purges.is_erased(t, "a node that is up", node.data, clients.erased)
    t.network.heal()
    look_everywhere(t)
