"""The smaller clauses of the documents, each with a fault in its way. They need a cluster with no other clients."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from .. import data
from ..check import Record
from .backups import succeed, verified
from .disks import spoil
from .failpoints import restart_all
from .processes import storm


def withdrawals_held_back(t):
    """Curators withdraw at once, faster than a rebuild, while nodes fail. The checker holds each to the version it was told."""
    nodes, name = t.others(), f"held-{len(t.history.events)}"
    t.progress.save(nodes, name, data.deep(name, lanes=300))
    texts = {f"{name}-{number}": f"<x:{name}-{number}> <x:p> <x:o> .\n".encode() for number in range(120)}
    for batch, text in texts.items():
        t.progress.save(nodes, batch, text)

    def withdraw(batch, order):
        t.progress.answer("a batch is withdrawn", order, lambda node: t.client.withdraw(node, batch), (202,))
        t.client.version(order[1])
        t.client.withdrawal(order[2], batch)
        # A withdrawn id stays withdrawn.
        t.progress.save(order, batch, texts[batch])
        t.client.start_run(order[3])
        time.sleep(0.2)

    t.strike("hail of withdrawals")
    orders = [t.rng.sample(nodes, len(nodes)) for _ in texts]
    with ThreadPoolExecutor(4) as pool:
        curators = pool.map(withdraw, texts, orders)
        storm(t)
        list(curators)
    t.carry_on()


def last_three_versions(t):
    """They answer without any one machine, and with the reference's fingerprint. The fourth is gone.

    A fifth stays, because a read has named it.
    """
    t.carry_on()
    named = t.progress.latest(t.others())
    t.progress.answer("it is named", t.others(), lambda node: t.client.query(node, "size", named), (200,))
    for _ in range(4):
        t.progress.publish(t.others(), t.progress.save(t.others())["body"]["version"])
    victim = t.victim()
    others = t.others(victim)
    t.progress.status("the earlier run ends", others, lambda status: status["run"] is None)
    latest = t.progress.latest(others)
    t.strike("empty disk", victim)
    victim.kill()
    victim.wipe()
    for version in [named, *range(latest - 3, latest + 1)]:
        told = t.progress.answer("it is asked", others, lambda node: t.client.query(node, "size", version), (200, 410))
        t.require("kept", "three versions are kept", (told["status"] == 200) == (version != latest - 3), told=told)
    t.progress.read_records(others)
    record = Record(list(t.history.events))
    files = [t.history.folder / f"sent/{min(record.possible_contents(batch))}.nt" for batch in record.held[latest]]
    due = subprocess.run([t.cluster.binary, "reference", "--fingerprint", *files], check=True, capture_output=True)
    victim.start()
    t.ranked()
    is_same = verified(t, t.progress, latest) == due.stdout.decode().strip()
    t.require("exact", "the fingerprint is the reference's", is_same)


def scheduled_runs(t):
    """What is new is published unasked, though the coordinator dies, and nothing else is."""
    t.ranked()
    os.environ["TESSERA_RUN_EVERY"] = "2s"
    restart_all(t, None)
    coordinator = t.ranked()[0]
    others = t.others(coordinator)
    version = t.progress.save(others)["body"]["version"]
    t.strike("kill", coordinator)
    coordinator.kill()
    t.progress.status("a run publishes unasked", others, lambda status: status["version"] >= version)
    time.sleep(5)
    t.require("progress", "no run starts with nothing new", t.progress.latest(others) == version)
    del os.environ["TESSERA_RUN_EVERY"]
    restart_all(t, None)


def stranger(t):
    """A node with another secret knocks for as long as a job takes, and gets nothing."""
    t.ranked()
    ours, t.cluster.secret = t.cluster.secret, t.cluster.scratch / "other-secret"
    t.cluster.secret.write_text(os.urandom(32).hex())
    node = t.cluster.add()
    t.cluster.secret = ours
    t.strike("stranger", node)
    time.sleep(3)
    t.carry_on(node)
    members = [member["address"] for member in t.progress.status("the nodes are told", t.others(node))["nodes"]]
    t.require("the test itself", "the stranger runs", t.aside("stranger").client.status(node.address)["status"])
    t.require("guarded", "a node without the secret is kept out", node.address not in members and not node.files())
    t.cluster.discard(node)


def damaged_backup(t):
    """An ending: a bit flips in each chunk of a backup, and no cluster is made of it."""
    folder = t.cluster.scratch / "backup"
    t.conclude()
    t.read_records()
    succeed(t, "backup", folder)
    last_seen = t.progress.latest(t.others())
    chunks = [path for path in folder.rglob("*") if path.is_file() and path.parent.name != "manifests"]
    t.strike("damage to a backup")
    for path in chunks:
        spoil(t.rng, path, truncate=False)
    t.cluster.replace(3)
    succeed(t, "init", "--nodes=3")
    done = t.cluster.command(t.others()[0], "restore", folder, f"--last-seen={last_seen}")
    told = t.aside("restored").client.query(t.others()[0], "size")
    t.require("restored", "a damaged backup is refused", not done and not told.get("version"), told=told)
