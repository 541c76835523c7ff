"""How a trial of the consortium begins and ends, and the faults that only it has."""

import time
from collections.abc import Callable
from pathlib import Path

from ..kinds.purges import files_with
from ..nights import dumps
from ..nights import scenes as nights
from ..progress import DEADLINE
from ..trial import Trial
from . import guards
from .clients import Consortium

FAILPOINTS = [
    "release-after-file",
    "upload-after-save",
    "draft-before-publication",
    "withdrawal-before-save",
    "purge-before-rewrite",
    "purge-before-publication",
    "archive-before-manifest",
]
BACKUPS_RESTORED = 3


def clients_of(t: Trial) -> Consortium:
    assert isinstance(t.nights, Consortium)
    return t.nights


def begin(t: Trial) -> None:
    t.cluster.settings = {"TESSERA_PURGE_GRACE": "2s"}
    for node in t.nodes:
        node.kill()
        node.start()
    t.begin()
    t.nights = clients = Consortium(t)
    keep_archive(t)
    clients.begin()
    guards.set_up(clients)
    # Some followers are late, and some are not.
    clients.must("admin", "keep-changes", "10s")
    clients.start()


def keep_archive(t: Trial) -> None:
    t.operate("archive", clients_of(t).archive)
    t.operate("archive", "--wait")


def kill_commands(t: Trial) -> None:
    """The machines of senders and operators fail too."""
    rng = t.side_rng()
    for _ in range(6):
        t.strike("kill of commands")
        clients_of(t).interrupt(0.5, rng)
        time.sleep(rng.uniform(0, 3))


def beyond_one_machine(fault: Callable[[Trial], None]) -> Callable[[Trial], None]:
    """A fault that destroys both copies of a segment may take a tagged version, which nothing can compute again."""

    def strike(t: Trial) -> None:
        clients_of(t).may_have_lost_tags = True
        fault(t)

    return strike


def restore(t: Trial, size: int, place: Path, last_seen: int) -> None:
    t.cluster.replace(size)
    for words in (["init", f"--nodes={size}"], ["restore", str(place), f"--last-seen={last_seen}"]):
        t.progress.demand(f"`{words[0]}` succeeds", t.others(), lambda node, it=words: t.cluster.command(node, *it))


def lose_every_disk(t: Trial) -> None:
    """In the midst of all requests. The clients go on with a cluster that has been restored from the archive."""
    clients = clients_of(t)
    t.ranked()
    t.linger(3)
    with clients.gate:
        start = t.history.now()
        t.strike("every disk lost", *t.nodes)
        for node in t.nodes:
            node.kill()
        clients.interrupt(1, t.side_rng())
        seen = [it.get("version") or it.get("number") or 0 for it in list(t.history.events)]
        restore(t, len(t.nodes), clients.archive, max(seen) + 20)
        clients.archive = clients.archive.with_name(clients.archive.name + "-next")
        keep_archive(t)
        clients.next_record = 0
        t.history.add("disaster", start=start)
    t.carry_on()


def conclude(t: Trial) -> None:
    """Each client has a last turn. Then only the batches are left to go by, and then only the backups."""
    clients, rng = clients_of(t), t.side_rng()
    clients.stop()
    t.ranked()
    for step in (clients.erase, clients.purge, clients.clinic_night, clients.export):
        step(rng)
    for careless in guards.ALL:
        careless(clients, rng)
    clients.registry_night(rng, "parts")
    nights.look_everywhere(t)
    t.conclude()
    nights.look_everywhere(t)
    clients.must("verify")
    last = t.progress.latest(t.others())
    for follower in clients.followers:
        follower.follow_for(DEADLINE, until=last)
        t.require("followed", "a follower reaches the latest version", follower.version == last, at=follower.version)
    clients.read_all_records()

    clients.back_up(rng)
    for folder in (*(node.data for node in t.nodes), clients.archive):
        clients.search("the archive" if folder == clients.archive else "a disk", folder, clients.gone())
    kept = [it for it in map(dumps.donor, range(dumps.DONORS)) if it not in clients.erased]
    t.require("the test itself", "the search finds a donor who is not erased", files_with(clients.archive, kept[:1]))

    clients.has_left_the_cluster = True
    *earlier, newest = clients.backups
    for backup in [*rng.sample(earlier, min(len(earlier), BACKUPS_RESTORED - 1)), newest]:
        restore(t, rng.choice([1, 3]), Path(backup["folder"]), last)
        node = t.others()[0]
        records = [clients.get(node, f"/versions/{number}") for number in range(last + 2)]
        answer = t.progress.answer("a query is answered", [node], clients.ask)
        t.history.add("restored", backup=backup, last_seen=last, answer=answer, records=records)
