"""Runs the fault scenarios, the planted bugs and the known issues from one queue, the longest first.

Its argument is the folder with the binaries `tessera` and `tessera-planted`, and the package's `python`.
The order comes from `fault-seconds.json`
beside this file; what is not listed there goes first. A newer such file is left in that folder.
"""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent
CORES_PER_RUN = 2
# These run a second time, on nodes that seal nearly every record at once.
SEALED = ("drafts", "datasets", "durable", "lost-chunk", "disks-in-turn", "catalog-rot", "upper-purge", "withdrawals")
# And these on nodes that take themselves for many, so that runs use the tree, the grid and gatherers.
MANY = ("processes", "deposed", "partitions", "large", "runaway", "dataflow-cut")

# These known issues are races, or need idle cores. They would fail to show now and then, and so are left to `known_issues/run`.
BY_CHANCE = (
    "input-renamed-import-is-published-beside-old-one",
    "leader-is-deposed-by-an-upload-to-it",
    "proxy-timeout-stops-release-and-erasure-for-good",
    "threads-limit-ends-the-node",
)


def commands(binaries: Path) -> dict[str, list[str]]:
    sys.path.insert(0, str(ROOT))
    from faults.scenarios import PLANTED, SUITE

    def faults(verb: str, name: str, binary: str) -> list[str]:
        return [sys.executable, "-m", "faults", verb, name, "--binary", str(binaries / binary)]

    issues = [script.stem for script in (ROOT / "known_issues").glob("*-*.py") if script.stem not in BY_CHANCE]
    settings = [f"TESSERA={binaries / 'tessera'}", f"TESSERA_PYTHON={binaries / 'python/bin/python'}"]
    sealing, out = ["env", "TESSERA_VOLUME_RECORDS=3"], ["--out", str(ROOT / "target/faults/sealed")]
    many, out_of_many = ["env", "TESSERA_GRID_FROM=2"], ["--out", str(ROOT / "target/faults/many")]
    return (
        {f"scenario {name}": faults("suite", name, "tessera") for name in SUITE}
        | {f"sealed {name}": [*sealing, *faults("suite", name, "tessera"), *out] for name in SEALED}
        | {f"many {name}": [*many, *faults("suite", name, "tessera"), *out_of_many] for name in MANY}
        | {f"planted {name}": faults("planted", name, "tessera-planted") for name in PLANTED}
        | {f"known {name}": ["env", *settings, "known_issues/run", name] for name in issues}
    )


def main(binaries: Path) -> bool:
    queue = commands(binaries)
    expected: dict[str, float] = json.loads((HERE / "fault-seconds.json").read_text())
    seconds: dict[str, int] = {}
    failures: list[str] = []

    def run(name: str) -> None:
        began = time.monotonic()
        done = subprocess.run(queue[name], cwd=ROOT, capture_output=True, text=True, errors="replace", check=False)
        seconds[name] = round(time.monotonic() - began)
        print(f"{'FAILED' if done.returncode else 'ok':6} {name}, {seconds[name]} s", flush=True)
        if done.returncode:
            failures.append(f"{name}\n{done.stdout}{done.stderr}")

    names = sorted(queue, key=lambda name: expected.get(name, float("inf")), reverse=True)
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_RUN)) as pool:
        list(pool.map(run, names))
    (binaries / "fault-seconds.json").write_text(json.dumps(seconds, indent=0, sort_keys=True) + "\n")
    print(f"{len(names) - len(failures)} of {len(names)} went as they should", *failures, sep="\n  failed: ")
    return not failures


if __name__ == "__main__":
    sys.exit(0 if main(Path(sys.argv[1]).resolve()) else 1)
