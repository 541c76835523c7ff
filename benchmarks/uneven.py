"""Times a first run of the generated graph as it is, with one node at half speed, or with one node killed.

Each node has cores of its own, so the machine needs `--nodes` times `--workers`. The slow node gets half of them.
Each case starts a new cluster, checks the answers, and prints one line of JSON. Run `python3 -m benchmarks.uneven`.
"""

import argparse
import json
import os
import signal
import subprocess
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

from .first_byte import POLL_SECONDS, Cluster


def ingest(cluster: Cluster, generate: list[str], part: int, parts: int) -> None:
    with subprocess.Popen([*generate, "--part", f"{part}/{parts}"], stdout=subprocess.PIPE) as text:
        command = [cluster.binary, "ingest", "-", "--id", str(part), "--url", cluster.urls[part % len(cluster.urls)]]
        subprocess.run(command, stdin=text.stdout, capture_output=True, check=True)


def first_run(options: argparse.Namespace, case: str) -> dict[str, object]:
    generate, cores = [options.binary, "generate", "--triples", str(options.triples)], sorted(os.sched_getaffinity(0))
    with ExitStack() as stack, ThreadPoolExecutor(len(cores)) as pool:
        cluster = Cluster(options.binary, options, stack)
        list(pool.map(lambda part: ingest(cluster, generate, part, len(cores)), range(len(cores))))
        for index, node in enumerate(cluster.nodes):
            count = options.workers // 2 if case == "slow" and node == cluster.nodes[-1] else options.workers
            own = ",".join(str(cores[(index * options.workers + core) % len(cores)]) for core in range(count))
            # The node has started its reasoning process already.
            for process in subprocess.check_output(["pgrep", "--session", str(node)], text=True).split():
                subprocess.run(["taskset", "-apc", own, process], capture_output=True, check=False)

        began = time.monotonic()
        urllib.request.urlopen(urllib.request.Request(f"{cluster.urls[0]}/runs", method="POST")).close()
        if case.startswith("kill:"):
            time.sleep(float(case.removeprefix("kill:")))
            os.killpg(cluster.nodes[-1], signal.SIGKILL)
        while (report := report_of(cluster)).get("state", "running") == "running":
            time.sleep(5 * POLL_SECONDS)
        seconds = round(time.monotonic() - began, 1)

        expectations = cluster.folder / "expect"
        expectations.write_bytes(subprocess.check_output([*generate, "--expect"]))
        return {
            "case": case,
            "seconds": seconds,
            "attempts_from": [attempt["from_round"] for attempt in report["attempts"]],
            "first_rounds": [round(it["seconds"], 1) for it in report["rounds"][:11]],
            "answers": cluster.check(expectations),
        }


def report_of(cluster: Cluster) -> dict[str, Any]:
    """Empty while the nodes elect a leader."""
    try:
        with urllib.request.urlopen(f"{cluster.urls[0]}/runs/1") as response:
            return dict(json.load(response))
    except urllib.error.HTTPError:
        return {}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", help="even, slow, or kill:SECONDS")
    parser.add_argument("--binary", required=True)
    parser.add_argument("--folder", default="target", help="where the nodes keep their data")
    for name, default in [("triples", 200_000_000), ("nodes", 12), ("workers", 2), ("ram-mib", 8192), ("port", 21000)]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    parser.set_defaults(rules="owl-horst", limit_cache=False, disk_mb=0, disk_iops=0)
    options = parser.parse_args()
    for case in options.cases:
        print(json.dumps(first_run(options, case)), flush=True)


if __name__ == "__main__":
    main()
