"""Compares a cluster of three small nodes after many small updates with the same cluster after a few.

Fifty clients send the updates of many_updates.py, and a run publishes each 5,000. At each mark this prints every node's memory,
idle CPU and files, and the time from starting the killed nodes until a new update is saved. It checks the closure against the reference
reasoner, and fails if the last mark takes over 1.5 times what the first does, or a node has 10,000 files.
"""

import argparse
import asyncio
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from .many_updates import CURATORS, SCHEMA, Cluster, asserted, curate

RATIO_MAX = 1.5
FILES_MAX = 10_000
STEPS_PER_RUN = 5_000 // CURATORS
RESTARTS = 5


def family(process: int) -> list[int]:
    """A process and those that it has started."""
    children = [int(it) for task in Path(f"/proc/{process}/task").glob("*/children") for it in task.read_text().split()]
    return [process, *(member for child in children for member in family(child))]


def cpu_seconds(cluster: Cluster) -> float:
    """Of all nodes and their children, living or not."""
    members = [member for node in cluster.processes for member in family(node.pid)]
    fields = [Path(f"/proc/{member}/stat").read_text().rsplit(")", 1)[1].split()[11:15] for member in members]
    return sum(int(ticks) for times in fields for ticks in times) / os.sysconf("SC_CLK_TCK")


def resident_mib(process: int) -> int:
    return int(Path(f"/proc/{process}/status").read_text().split("VmRSS:")[1].split()[0]) >> 10


def send(cluster: Cluster, steps: range) -> None:
    async def all_curators() -> None:
        ports = cluster.ports()
        await asyncio.gather(*(curate(ports[n % len(ports)], n, steps) for n in range(CURATORS)))

    asyncio.run(all_curators())


def load(cluster: Cluster, steps: range) -> dict[str, Any]:
    seconds, cpu = 0.0, 0.0
    for first in steps[::STEPS_PER_RUN]:
        cpu, seconds = cpu - cpu_seconds(cluster), seconds - time.monotonic()
        send(cluster, range(first, min(first + STEPS_PER_RUN, steps.stop)))
        seconds, cpu = seconds + time.monotonic(), cpu + cpu_seconds(cluster)
        cluster.tessera("run")
    updates = len(steps) * CURATORS
    return {"saved_per_second": round(updates / seconds), "cpu_ms_per_save": round(1000 * cpu / updates, 2)}


def at_rest(cluster: Cluster, seconds: float) -> dict[str, Any]:
    time.sleep(seconds)
    before = cpu_seconds(cluster)
    time.sleep(seconds)
    idle = (cpu_seconds(cluster) - before) / seconds / len(cluster.processes)
    files = [[it for it in (cluster.folder / f"node-{node}").rglob("*") if it.is_file()] for node in range(3)]
    return {
        "resident_mib": max(resident_mib(node.pid) for node in cluster.processes),
        "peak_mib": max(cluster.peak_mib()),
        "idle_cpu_percent": round(100 * idle, 2),
        "files": max(map(len, files)),
        "disk_mib": max(sum(it.stat().st_size for it in own) for own in files) >> 20,
    }


def restart_seconds(cluster: Cluster, step: int) -> float:
    """Until every node has answered a retry, and saved the updates of one more step."""
    cluster.kill()
    began = time.monotonic()
    cluster.start(3)
    for port in cluster.ports():
        cluster.get(port, "/readyz", pause=0.02)
    send(cluster, range(0, step + 1, step))
    return time.monotonic() - began


def main(options: argparse.Namespace) -> int:
    cluster, done, marks = Cluster(options, "cluster", 3), 0, []
    (options.folder / "schema.nt").write_text(SCHEMA)
    cluster.tessera("ingest", options.folder / "schema.nt")
    for updates in options.updates:
        figures = {"updates": updates} | load(cluster, range(done, updates // CURATORS))
        done = updates // CURATORS
        if options.rest:
            figures |= at_rest(cluster, options.rest)
            restarts = [restart_seconds(cluster, step) for step in range(done, done + RESTARTS)]
            figures["restart_seconds"], done = round(statistics.median(restarts), 2), done + RESTARTS
        marks.append(figures)
        print(json.dumps(figures), flush=True)

    cluster.tessera("run")
    reference = [options.binary, "reference", "--rules", "rdfs", "-", "--unframed"]
    closure = subprocess.run(reference, input=asserted(done).encode(), stdout=subprocess.PIPE, check=True).stdout
    assert cluster.status()["batches"] == done * CURATORS + 1, "batches are missing"
    assert sorted(cluster.tessera("export").splitlines()) == sorted(closure.splitlines()), "the closure is wrong"
    cluster.kill()
    if not options.keep:
        shutil.rmtree(options.folder)
    if not options.rest:
        return 0
    ratios = {
        it: round(marks[-1][it] / marks[0][it], 2) for it in ["resident_mib", "idle_cpu_percent", "restart_seconds"]
    }
    print(json.dumps({"last_over_first": ratios}))
    return max(ratios.values()) > RATIO_MAX or marks[-1]["files"] >= FILES_MAX


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument(
        "--folder", type=Path, required=True, help="a new one, which is deleted if the closure is right"
    )
    parser.add_argument("--keep", action="store_true", help="keep the folder")
    parser.add_argument("--updates", type=int, nargs="+", default=[10_000, 1_000_000], help="the marks")
    parser.add_argument(
        "--rest", type=float, default=30, help="seconds to settle, and to measure; 0 measures only saving"
    )
    parser.add_argument("--memory", default="1GiB", help="of each node")
    parser.add_argument("--port", type=int, default=7400)
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True)
    sys.exit(main(arguments))
