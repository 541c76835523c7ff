"""Compares the good answers that a crowd gets with those that a few clients get, with all nodes and without the leader.

A tenth of the clients edit, one of them with a `WHERE`. The others send look-ups with uneven keys and a few heavier
queries, and check the answers. Each of four nodes has a core to itself, if that leaves one for the clients.
It prints one line of JSON for each phase, and then the two shares. Run `python3 -m benchmarks.crowd`.
"""

import argparse
import json
import os
import random
import resource
import signal
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from faults.crowd import Request, crowd

from .first_byte import Cluster

THINGS, FEW, WARM_UP_SECONDS = 20_000, 30, 4
GROUPS_SHARE = 0.01


def draw_thing() -> int:
    return int(THINGS ** random.random()) - 1


def draw_edit() -> Request:
    return Request("update", f"INSERT DATA {{ <x:{draw_thing()}> <x:note> {random.getrandbits(32)} }}")


def draw_correction() -> Request:
    thing, new = f"<x:{draw_thing()}>", random.getrandbits(32)
    return Request("update", f"INSERT {{ ?o <x:checked> {new} }} WHERE {{ {thing} <x:next> ?o }}")


def draw_query() -> Request:
    if random.random() < GROUPS_SHARE:
        query = "SELECT (COUNT(*) AS ?n) { ?s <x:next> ?o . ?o <x:label> ?l } GROUP BY ?o ORDER BY ?n LIMIT 1"
        return Request("query", query, b"n\r\n1\r\n")
    thing = draw_thing()
    label = f"l\r\nthing {(thing + 2) % THINGS}\r\n"
    return Request("query", f"SELECT ?l {{ <x:{thing}> <x:next>/<x:next>/<x:label> ?l }}", label.encode())


def measure(nodes: list[str], clients: int, seconds: float) -> dict[str, Any]:
    editors = clients // 10
    with (
        crowd(nodes, clients - editors, draw_query) as answers,
        crowd(nodes, editors - 1, draw_edit) as edits,
        crowd(nodes, 1, draw_correction) as corrections,
    ):
        time.sleep(WARM_UP_SECONDS)
        told, versions = [time.monotonic()], list[int]()
        while time.monotonic() < told[0] + seconds:
            with suppress(OSError), urllib.request.urlopen(f"http://{nodes[-1]}/status", timeout=seconds) as status:
                versions.append(json.load(status)["version"])
                told.append(time.monotonic())
            time.sleep(0.2)
        told.append(time.monotonic())
    assert not any(answer.is_wrong for answer in answers), "a wrong answer"
    timed = [answer for answer in answers + edits if told[0] <= answer.at < told[-1]]
    timed += (corrected := [answer for answer in corrections if told[0] <= answer.at < told[-1]])
    return {
        "clients": clients,
        "good_per_second": round(sum(answer.status == 200 for answer in timed) / (told[-1] - told[0])),
        "versions": max(versions, default=0) - min(versions, default=0),
        "updates_with_where": sum(answer.status == 200 for answer in corrected),
        "seconds_without_status": round(max(told[at] - told[at - 1] for at in range(1, len(told))), 1),
        "refusals": Counter(json.loads(it.body or "{}").get("detail") for it in timed if it.status != 200),
    }


def pin(nodes: list[int]) -> None:
    """Threads and processes that begin later inherit the core."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) > len(nodes):
        os.sched_setaffinity(0, cores[len(nodes) :])
        for thread in Path("/proc").glob("[0-9]*/task/*"):
            with suppress(ProcessLookupError):
                if (session := os.getsid(int(thread.name))) in nodes:
                    os.sched_setaffinity(int(thread.name), [cores[nodes.index(session)]])


def share_of_peak(name: str, nodes: list[str], options: argparse.Namespace) -> int:
    """In percent. The crowd comes first, so that it meets whatever has just happened to the cluster."""
    rates = []
    for clients in options.clients, FEW:
        print(json.dumps(phase := {"at": name} | measure(nodes, clients, options.seconds)), flush=True)
        rates.append(int(phase["good_per_second"]))
    return 100 * rates[0] // rates[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--clients", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=15, help="of each phase")
    parser.add_argument("--port", type=int, default=21000, help="of the first node")
    parser.set_defaults(nodes=4, workers=1, ram_mib=4096, folder="target", rules="rdfs")
    parser.set_defaults(limit_cache=False, disk_mb=0, disk_iops=0)
    options = parser.parse_args()
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    with ExitStack() as stack:
        cluster = Cluster(options.binary, options, stack)
        rows = (f'<x:{n}> <x:next> <x:{(n + 1) % THINGS}> .\n<x:{n}> <x:label> "thing {n}" .\n' for n in range(THINGS))
        (cluster.folder / "things.nt").write_text("".join(rows))
        cluster.client(0, "ingest", str(cluster.folder / "things.nt"))
        cluster.client(0, "run")
        with urllib.request.urlopen(f"{cluster.urls[0]}/status") as status:
            members = sorted(json.load(status)["nodes"], key=lambda member: not member["leader"])
        leader, *others = [member["address"] for member in members]
        pin(cluster.nodes)
        whole = share_of_peak("the leader", [leader], options)
        os.killpg(cluster.nodes[cluster.urls.index(f"http://{leader}")], signal.SIGKILL)
        print(f"with all nodes {whole}%, without the leader {share_of_peak('the survivors', others, options)}%")


if __name__ == "__main__":
    main()
