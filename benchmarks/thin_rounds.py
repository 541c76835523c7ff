"""Counts what a thin round costs clusters of several sizes, in a first run and in one that adds to a closure.

The data are chains, along which each round takes one step. They must be over 256, or workers run ahead along them.
It prints one line of JSON for each run. Run `python3 -m benchmarks.thin_rounds`.
"""

import argparse
import json
import os
import resource
import sys
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from .first_byte import Cluster

RULES = """{ ?x <x:next> ?y . ?x <x:even> ?c . ?y <x:on> ?c } => { ?y <x:odd> ?c } .
{ ?x <x:next> ?y . ?x <x:odd> ?c . ?y <x:on> ?c } => { ?y <x:even> ?c } .
"""
ROUNDS_LEFT_OUT, POLL_SECONDS = 20, 0.1


def get(cluster: Cluster, path: str) -> Any:
    request = urllib.request.Request(cluster.urls[-1] + path, headers={"Accept": "application/json"})
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def counters(cluster: Cluster) -> Counter[str]:
    """Threads that have ended are missed, but few do while rounds go on."""
    total, nodes = Counter[str](), cluster.nodes
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            node = nodes.index(session) if (session := os.getsid(int(process.name))) in nodes else None
            for thread in (process / "task").iterdir() if node is not None else []:
                nanoseconds, _, wake_ups = map(int, (thread / "schedstat").read_text().split())
                part = "node" if int(process.name) == session else "reasoner"
                total.update({f"{part}_cpu": nanoseconds, f"cpu_of_{node}": nanoseconds, "wake_ups": wake_ups})
    names, numbers = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line)
    total["packets"] = int(numbers[names.index("OutSegs")])
    return total


def measure(cluster: Cluster, name: str, options: argparse.Namespace) -> dict[str, Any]:
    def link(chain: int, at: int) -> str:
        here, start = f"<x:{name}-{chain}-{at}>", f"<x:{name}-{chain}-0>"
        first = "" if at else f"{here} <x:even> {start} .\n"
        return f"{first}{here} <x:next> <x:{name}-{chain}-{at + 1}> .\n{here} <x:on> {start} .\n"

    def counted_at(round: int) -> tuple[int, Counter[str]]:
        while (reached := len(get(cluster, f"/runs/{run}")["rounds"])) < round and not running.done():
            time.sleep(POLL_SECONDS)
        return reached, counters(cluster)

    file = cluster.folder / f"{name}.nt"
    file.write_text("".join(link(chain, at) for chain in range(options.chains) for at in range(options.rounds)))
    cluster.client(0, "ingest", str(file))
    run = (get(cluster, "/status")["last_run"] or 0) + 1
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(cluster.client, 0, "run", "--json")
        while (get(cluster, "/status")["last_run"] or 0) < run:
            time.sleep(POLL_SECONDS)
        (first, before), (last, after) = map(counted_at, (ROUNDS_LEFT_OUT, options.rounds * 3 // 4))
        report = json.loads(running.result())
    if (new := sum(it["new"] for it in report["rounds"])) != 3 * options.chains * options.rounds:
        sys.exit(f"{new} triples are new")
    rounds, used, nodes = report["rounds"][first:last], after - before, len(cluster.urls)
    phases = {it["phase"]: it["seconds"] for it in report["phases"]}
    each = {
        "exchanges": sum(it["exchanges"] for it in rounds),
        "ms": 1000 * sum(it["seconds"] for it in rounds),
        "held_ms": 1000 * phases["await checkpoints"] * len(rounds) / len(report["rounds"]),
        "packets_a_node": used["packets"] / nodes,
        "wake_ups_a_node": used["wake_ups"] / nodes,
        "reasoner_cpu_ms_a_node": used["reasoner_cpu"] / nodes / 1e6,
        "node_cpu_ms_a_node": used["node_cpu"] / nodes / 1e6,
        "cpu_ms_of_the_busiest": max(used[f"cpu_of_{node}"] for node in range(nodes)) / 1e6,
    }
    figures = {name: round(it / len(rounds), 2) for name, it in each.items()}
    return {"nodes": nodes, "run": name, "rounds": len(rounds), "attempts": len(report["attempts"]), **figures}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--sizes", type=int, nargs="+", default=[8, 32, 100])
    parser.add_argument("--chains", type=int, default=300)
    parser.add_argument("--rounds", type=int, default=300)
    parser.add_argument("--folder", default="target", help="where the nodes' files go")
    parser.add_argument("--port", type=int, default=21000, help="of the first node; each takes ten")
    parser.set_defaults(workers=1, ram_mib=4096, limit_cache=False, disk_mb=0, disk_iops=0)
    options = parser.parse_args()
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    for nodes in options.sizes:
        with ExitStack() as stack:
            rules = Path(options.folder, f"chains-{os.getpid()}.n3")
            rules.write_text(RULES)
            stack.callback(rules.unlink)
            options.nodes, options.rules = nodes, str(rules)
            cluster = Cluster(options.binary, options, stack)
            for name in "first", "later":
                print(json.dumps(measure(cluster, name, options)), flush=True)


if __name__ == "__main__":
    main()
