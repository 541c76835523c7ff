#!/usr/bin/env python3
"""With one lasting fault that a cluster of four is to work around, does each kind of request still go on? lasting.py OUT FAULT..."""

import os
import subprocess
import sys
from pathlib import Path

if not os.environ.get("RECORD_ISOLATED"):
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
        sys.argv[0],
    ]
    settings = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")} | {"RECORD_ISOLATED": "1"}
    sys.exit(
        max(
            [
                subprocess.run([*inside, Path(sys.argv[1], fault).resolve(), fault], env=settings).returncode
                for fault in sys.argv[2:]
            ]
        )
    )

from world import World, sh

out, fault, PATIENCE = Path(sys.argv[1]), sys.argv[2], 40
out.mkdir(parents=True)
os.environ["TESSERA_PATIENCE"] = str(PATIENCE)
w = World(out, 4, {})


def dump(day):
    for k in range(8):
        (w.scratch / f"{day}-{k}.nt").write_text(
            "".join(f'<x:s{k}-{n}> <x:p> "{day if n % 2 else 0}" .\n' for n in range(2000))
        )
    return sorted(w.scratch.glob(f"{day}-*.nt"))


release = ["ingest", "--replace", "--graph", "x:lab"]
for words in (
    ["init", "--nodes", 4],
    ["dataset", "create", "d", "--graphs", "x:lab"],
    ["admin", "archive", w.archive.path / "a"],
    [*release, *dump(1)],
    ["run"],
):
    assert w.command(*words)["code"] == 0
w.heal()
parts = [[*release, "--release", "r", "--part", f"{n}/2", *dump(5)[4 * n : 4 * n + 4]] for n in (0, 1)]
w.command(*parts[0])
leader = next(it["address"] for it in w.json("GET", "/status")["nodes"] if it["leader"])
a, b, _ = (it for it in w.nodes if it.address != leader)
inside = f"nsenter --net=/run/netns/n{a.number}"


def drop(rule):
    return sh(
        f"{inside} nft 'add table ip f; add chain ip f i {{ type filter hook input priority 0; }}; add rule ip f i ip saddr != 10.9.0.1 {rule} drop'"
    )


{
    "none": lambda: None,
    "dead": a.kill,
    "paused": lambda: a.signal(19),
    "two-apart": lambda: (a.deaf_to([b], "f"), b.deaf_to([a], "f")),
    "small-packets": lambda: drop("meta length > 1400"),
    "no-calls": lambda: drop("tcp dport 7401-7409 tcp flags syn"),
    "slow-link": lambda: sh(f"{inside} tc qdisc add dev eth0 root tbf rate 100kbit burst 8kb latency 400ms"),
    "hanging-disk": lambda: sh(f"fsfreeze -f {a.disk.path}"),
    "failing-disk": a.disk.lose_power,
    "hanging-archive": lambda: sh(f"fsfreeze -f {w.archive.path}"),
    "full-disk": lambda: sh(f"fallocate -l 1G {a.disk.path}/filler", False),
}[fault]()
(patch := w.scratch / "night.rdfp").write_text('A <x:new> <x:p> "1" .\n')
stuck = 0
for name, words in {
    "the last part of a release": parts[1],
    "its first part again": parts[0],
    "its last part again": parts[1],
    "plain files": ["ingest", "--graph", "x:plain", *dump(6)],
    "an update": ["update", 'DELETE DATA { GRAPH <x:lab> { <x:s0-0> <x:p> "0" } }'],
    "a release of one file": [*release, "--force", dump(2)[0]],
    "a release of many files": [*release, *dump(3)],
    "a run": ["run"],
    "a publisher's patch": ["ingest", "--source", "x:lab", patch],
    "a release in a draft": [*release, "--draft", "night", dump(4)[0], "--force"],
    "its publication": ["draft", "publish", "night"],
    "the list of corrections": ["corrections"],
    "an export": ["export", "--asserted", "-o", w.scratch / "export.nq"],
    "a tag": ["tag", "t"],
    "a backup": ["backup", w.scratch / "backup"],
    "an erasure": ["erase", "--yes", "<x:s0-1>"],
}.items():
    if (fault, name) == ("hanging-archive", "an erasure"):
        continue
    done = w.command(*words, patience=PATIENCE + 20)
    stuck += done["code"] != 0
    print(
        f"{fault}: {name}: {'ok' if done['code'] == 0 else 'STUCK'} after {done['t1'] - done['t0']:.0f} s",
        done["said"][-300:].replace("\n", " ") * (done["code"] != 0),
        flush=True,
    )
sh(f"fsfreeze -u {a.disk.path}; fsfreeze -u {w.archive.path}", False)
os._exit(bool(stuck))
