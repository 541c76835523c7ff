#!/usr/bin/env python3
"""Plays clients and faults against a cluster, and judges the record. See README.md."""

import argparse
import os
import random
import re
import subprocess
import sys
import traceback
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("out", type=lambda it: Path(it).resolve())
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=float, default=180)
parser.add_argument("--nodes", type=int, default=5)
parser.add_argument("--zones", default="", help="a letter for each node, such as abcabc")
parser.add_argument("--faults", nargs="*", help="only these kinds, or `none`")
parser.add_argument("--without", nargs="*", default=[], help="clients or kinds of request to leave out")
parser.add_argument("--wait", action="store_true", help="writes wait for the archive")
parser.add_argument("--set", nargs="*", default=[], metavar="NAME=VALUE", help="the nodes' environment")
options = parser.parse_args()
if not os.environ.get("RECORD_ISOLATED"):
    options.out.mkdir(parents=True)
    inside = [
        "unshare",
        "--net",
        "--mount",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        "sh",
        "-c",
        '"$@"; exit $?',
        "-",
        sys.executable,
        "-B",
        *sys.argv,
    ]
    subprocess.run(
        inside, env={k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")} | {"RECORD_ISOLATED": "1"}
    )
    os.execv(sys.executable, [sys.executable, "-B", str(Path(__file__).with_name("judge.py")), str(options.out)])

import time  # noqa: E402

from operations import Operations  # noqa: E402
from probes import Probes  # noqa: E402
from world import World, sh  # noqa: E402

world = World(options.out, options.nodes, dict(it.split("=", 1) for it in options.set), options.zones, spares=2)
clients, rng = Probes(world, options.seed, options.without), random.Random(options.seed)


def restore(name, place, last, **more):
    world.start_afresh(rng.choice([1, 3]))
    world.command("init", "--nodes", len(world.nodes))
    if (done := world.command("restore", place, "--last-seen", last, patience=90))["code"] == 0:
        clients.take_stock(name, last_seen=last, **more)
    else:
        world.record.add("unrestored", name=name, said=done["said"])


try:
    clients.begin(options.wait)
    clients.start()
    operator = Operations(world, rng, options.faults, clients)
    time.sleep(options.seconds) if options.faults == ["none"] else operator.run(options.seconds)
    for node in world.nodes:  # Disarms the failpoints.
        if b"TESSERA_FAILPOINTS" in Path(f"/proc/{node.process.pid}/environ").read_bytes():
            node.kill(), node.start()
    is_whole = world.heal()
    clients.stop(100 if is_whole else 5)
    for words in (["run"], ["run", "--rebuild"]):
        world.record.add(
            "last-run", **{k: v for k, v in world.command(*words, patience=60).items() if k in ("code", "said", "t0")}
        )
        clients.watcher(rng)
    operator.survey(), clients.at_rest()
    world.record.add(
        "purge",
        **{
            k: v
            for k, v in world.command("admin", "purge", "--drop-tags", patience=90).items()
            if k in ("code", "said", "t0")
        },
    )
    last = clients.take_stock("final")
    kept = world.settle("GET", "/versions/latest/triples")["text"]
    if world.json("GET", "/drafts") == []:
        clients.gone += [it for it in clients.canaries if it not in kept]
    clients.backup(rng)
    world.record.add(
        "logged",
        batches=sorted(
            {
                it
                for node in world.all
                if node.log.exists()
                for line in open(node.log, errors="replace")
                if "tessera::audit" in line and "operator" in line
                for it in re.findall(r"(?:/batches/|batch )([a-z-]+\d+)", line)
            }
        ),
    )
    for place, folder in [("the archive", world.archive.path / "a")] + [
        ("a ready node", it.data) for it in world.nodes
    ]:
        clients.search(place, folder, clients.gone)
    clients.search("control", world.archive.path / "a", [it for it in clients.canaries if it in kept])
    now = world.record.now()
    time.sleep(0 if options.wait else 6)
    [it.kill() for it in world.nodes]
    if os.environ.get("KEEP"):
        sh(f"cd {world.scratch} && tar czf {options.out}/disks.tgz disk?/data archive/a", False)
    salvaged = world.scratch / "salvaged"
    done = world.command(
        "salvage", *(it.data for it in rng.sample(world.nodes, max(1, len(world.nodes) - 2))), "--to", salvaged
    )
    restore("salvage", salvaged, last, since=now) if done["code"] == 0 else world.record.add(
        "unrestored", name="salvage", said=done["said"]
    )
    restore("archive", world.archive.path / "a", last, since=now)
    for place, lost in world.remains[-3:]:
        restore("archive", place / "archive", last, since=lost if options.wait else 0.001)
        done = world.command(
            "salvage", *place.glob("disk*"), "--archive", place / "archive", "--to", place / "salvaged"
        )
        restore("salvage", place / "salvaged", last, since=lost) if done["code"] == 0 else world.record.add(
            "unrestored", name="salvage", said=done["said"]
        )
    for folder, began in rng.sample(clients.backups, min(2, len(clients.backups))):
        restore("backup", folder, last, since=began)
except Exception:
    world.record.add("crash", said=traceback.format_exc())
    traceback.print_exc()
os._exit(0)
