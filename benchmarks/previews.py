"""Times a small edit in a draft, with its inferred difference, against the same edit made live.

It starts a cluster with the generated graph. Each turn makes ten edits of each kind, checks each draft's difference,
and prints one line of JSON. Run `python3 -m benchmarks.previews`.
"""

import argparse
import json
import statistics
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from .first_byte import Cluster
from .uneven import ingest

EDITS, PARTS, TURNS, PAUSE_SECONDS = 10, 16, 3, 0.1


def call(url: str, method: str, update: str = "") -> str:
    headers = {"Content-Type": "application/sparql-update"} if update else {}
    with urllib.request.urlopen(urllib.request.Request(url, update.encode() or None, headers, method=method)) as answer:
        return str(answer.read().decode())


def edit_ms(url: str, name: str, in_draft: bool) -> float:
    time.sleep(PAUSE_SECONDS)
    began = time.monotonic()
    call(f"{url}/sparql?draft={name}" if in_draft else f"{url}/sparql", "POST", f"INSERT DATA {{ <x:{name}> a <x:A> }}")
    if in_draft:
        patch = call(f"{url}/versions/latest/changes?draft={name}", "GET")
        rows = sorted(row for row in patch.splitlines() if row.startswith(("A ", "D ")))
        assert rows == [f"A <x:{name}> <http://www.w3.org/1999/02/22-rdf-syntax-ns#type> <x:{it}> ." for it in "AB"]
    return 1000 * (time.monotonic() - began)


def turn(cluster: Cluster, number: int) -> dict[str, float]:
    url, names = cluster.urls[1], [f"{number}-{edit}" for edit in range(EDITS)]
    live = statistics.median(edit_ms(url, f"live-{name}", in_draft=False) for name in names)
    cluster.wait_until_idle()
    disk = cluster.disk_bytes()
    preview = statistics.median(edit_ms(url, name, in_draft=True) for name in names)
    added = cluster.disk_bytes() - disk
    for name in names:
        call(f"{url}/drafts/{name}", "DELETE")
    return {"live_ms": round(live, 1), "preview_ms": round(preview, 1), "disk_bytes": disk, "drafts_bytes": added}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--triples", default="100M")
    parser.add_argument("--seed", default="0")
    parser.add_argument("--port", type=int, default=21000, help="of the first node")
    parser.set_defaults(nodes=4, workers=4, ram_mib=16384, folder="target", rules="owl-horst")
    parser.set_defaults(limit_cache=False, disk_mb=0, disk_iops=0)
    options = parser.parse_args()
    generate = [options.binary, "generate", "--triples", options.triples, "--seed", options.seed]
    with ExitStack() as stack, ThreadPoolExecutor(PARTS) as pool:
        cluster = Cluster(options.binary, options, stack)
        list(pool.map(lambda part: ingest(cluster, generate, part, PARTS), range(PARTS)))
        cluster.client(0, "run")
        cluster.client(0, "update", "INSERT DATA { <x:A> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:B> }")
        for number in range(TURNS):
            print(json.dumps(turn(cluster, number)), flush=True)


if __name__ == "__main__":
    main()
