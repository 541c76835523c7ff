"""What the scripts about backups, the archive and lost history share."""

import json
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from rig import TESSERA, TMP, Cluster, scene, tessera, wait

CONTROL = bool(os.environ.get("CONTROL"))
os.environ["XDG_STATE_HOME"] = str(TMP / "state")  # Where `tessera erase` keeps its note.


def cli(c, *args, **named):
    """Runs a command that must succeed, and returns what it printed."""
    done = c.command(*args, **named)
    scene(done.returncode == 0, f"{' '.join(map(str, args))[:80]}: {done.stderr[-400:]}")
    return done.stdout


def start_all(c):
    for node in range(c.size):
        c.start(node)


def snapshot(c, name="old"):
    """Stops the cluster, copies its disks, and starts it again."""
    c.stop()
    for node in range(c.size):
        shutil.copytree(c.disk(node), TMP / f"{name}-{node}")
    start_all(c)
    c.healthy()


def roll_back(c, name="old", nodes=None):
    """Stops the cluster, and puts back the disks of a snapshot."""
    c.stop()
    for node in range(c.size) if nodes is None else nodes:
        shutil.rmtree(c.disk(node))
        shutil.copytree(TMP / f"{name}-{node}", c.disk(node))


def archived(c):
    """Waits until the status has said for a while that the archive lacks nothing."""

    def is_level():
        status = c.json("GET", "/status")
        archive = status.get("archive") or {}
        return archive.get("backup") and archive.get("version") == status["version"] and archive.get("lag_seconds") == 0

    time.sleep(1.5)
    scene(
        wait(lambda: is_level() and (time.sleep(1.5) or is_level()), 60),
        f"the archive stays behind: {c.json('GET', '/status').get('archive')}",
    )


def alarm(c, seconds=25):
    """What a restarted cluster says that it has lost, or None once it serves."""

    def outcome():
        status, _, body = c.call("GET", "/status", timeout=10)
        return (status == 200 and "serves") or (b"has lost" in body and body.decode())

    said = wait(outcome, seconds)
    scene(said, "the cluster neither serves nor raises an alarm")
    return None if said == "serves" else said


def asserted(c, **parameters):
    """The asserted triples, each as a tuple of texts."""
    return {(r["s"], r["p"], r["o"]) for r in c.select("SELECT * { ?s ?p ?o }", infer="false", **parameters)}


def drafts(c):
    return [json.loads(line) for line in cli(c, "draft", "list", "--json").splitlines()]


def chunk_files(c):
    """The names of the files on all disks."""
    return {path.name for node in range(c.size) for path in (c.disk(node) / "files").iterdir()}


def lose(c, names):
    """Every disk loses these files while the cluster is stopped."""
    scene(names, "there is no file to lose")
    c.stop()
    for node in range(c.size):
        for name in names:
            (c.disk(node) / "files" / name).unlink(missing_ok=True)
    start_all(c)
    scene(
        wait(lambda: all(c.call("GET", "/readyz", node=n)[0] == 200 for n in range(c.size)), 60),
        "the nodes are not ready",
    )


def go_on_without_last(c, name="old"):
    """All disks but the last go back to a snapshot, and an operator has them go on without that node."""
    others = range(c.size - 1)
    roll_back(c, name, others)
    for node in others:
        c.start(node)
    time.sleep(2)
    cli(c, "admin", "recover", "--accept-data-loss")
    scene(
        wait(lambda: all(c.call("GET", "/readyz", node=n)[0] == 200 for n in others), 60), "the old disks do not go on"
    )


def take_back(c, last_seen, *options, disks=None):
    """Starts the last node, and follows the runbook for history that is on its disk. Returns the outcome of the restore."""
    if c.size - 1 not in c.processes:
        c.start(c.size - 1)
    scene(wait(lambda: b"has lost" in c.call("GET", "/status", timeout=10)[2], 30), "there is no alarm")
    time.sleep(2)
    place = Path(tempfile.mkdtemp(dir=TMP)) / "lost"
    salvaged = tessera("salvage", *map(c.disk, disks or [c.size - 1]), "--partial", "--to", place)
    scene(salvaged.returncode == 0, f"salvage: {salvaged.stderr[-300:]}")
    done = c.command("restore", place, "--last-seen", last_seen, "--patience", 20, *options)
    print(salvaged.stderr + done.stderr + done.stdout, end="")
    return done


def cluster_of_last_release(**named):
    """A cluster that runs the binary in TESSERA_OLD, as do all commands, until `upgrade`."""
    import rig

    scene(os.environ.get("TESSERA_OLD"), "TESSERA_OLD must name the binary of 0.3")
    rig.TESSERA = os.environ["TESSERA_OLD"]
    return Cluster(**named)


def upgrade(c):
    """Step 3 of docs/operating/upgrading.md."""
    import rig

    for node in c.processes:
        c.signal(node, signal.SIGTERM)
    wait(lambda: all(process.poll() is not None for process in c.processes.values()), 30)
    c.stop()
    rig.TESSERA = TESSERA
    start_all(c)
    c.healthy()
