"""Measures the erasure of one patient on a cluster that it starts here, and checks the answers and the tags after it.

The source is that of `benchmarks.dumps`, with two patients whose records are spread over all its files. One is erased after the
last night, and the other from a cluster that has had only the first. The unit is the baseline's plain first load.
CPU includes the command, and counts until the nodes are idle. The last lines are the figures, each as `figure NAME VALUE`.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .dumps import Job, Source, Step, job, parsed_options, plain_load, verdict

BOUNDS = (0.4, 0.15)
# As the largest patient of a real hospital's tables.
RECORDS, VALUES = 14_900, 8
SPACE = "https://hospital.example/"
TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>"
KIND = f"<{SPACE}Record>"
PATIENTS = ["first", "second"]


class Hospital(Source):
    """A source whose dumps also have the patients."""

    @contextmanager
    def files(self, night: int, patch: bool = False) -> Iterator[list[Path]]:
        with super().files(night, patch) as files:
            for place, file in enumerate(files):
                rows = [row for name in PATIENTS for row in records(name, range(place, RECORDS, len(files)))]
                rows.append(f"{KIND} <http://www.w3.org/2000/01/rdf-schema#subClassOf> <{SPACE}Entry> .\n")
                with file.open("ab") as out:
                    subprocess.run(["zstd", "-q"], input="".join(rows).encode(), stdout=out, check=True)
            yield files


def records(name: str, numbers: range) -> Iterator[str]:
    for number in numbers:
        record = f"<{SPACE}record/{PATIENTS.index(name)}{number:06}>"
        yield f"{record} <{SPACE}patient> {patient(name)} .\n{record} {TYPE} {KIND} .\n"
        yield from (f'{record} <{SPACE}value{it}> "{number * 7919 % 10 ** (it + 1)}" .\n' for it in range(VALUES))


def patient(name: str) -> str:
    return f"<{SPACE}patient/{name}-of-two>"


def cpu_seconds(node: int) -> float:
    """Of one node, with its children."""
    ticks = 0
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = stat.read_text().rpartition(")")[2].split()
        except OSError:
            continue
        ticks += sum(map(int, fields[11:15])) if int(fields[3]) == node else 0
    return ticks / os.sysconf("SC_CLK_TCK")


def erase(cluster: Job, step: str, night: int, name: str, tags: list[str]) -> Step:
    cluster.tessera("admin", "owns", f"^<{SPACE}patient>")
    cluster.wait_until_idle()
    before, own, began = cluster.counters(), [cpu_seconds(it) for it in cluster.nodes], time.monotonic()
    cluster.tessera("erase", "--yes", "--grace", "0s", patient(name))
    seconds = time.monotonic() - began
    cluster.wait_until_idle()
    used = cluster.counters() - before
    own = [cpu_seconds(node) - earlier for node, earlier in zip(cluster.nodes, own, strict=True)]
    expected = cluster.folder / "expected.jsonl"
    expected.write_text(cluster.source.generate(night, "--expect"))
    figures = {
        "seconds": round(seconds, 2),
        "cpu_seconds": used["cpu_ms"] / 1e3,
        "busiest_over_mean": round(max(own) * len(own) / sum(own), 2),
        "disk_mb": round(cluster.disk_bytes() / 1e6, 2),
        "answers": cluster.check(expected),
    }
    count = f"SELECT (COUNT(*) AS ?n) {{ ?record a <{SPACE}Entry> }}"
    for version in ["latest", *tags]:
        left = cluster.tessera("query", "--format", "csv", "--version", version, count).split()[-1]
        if int(left) != RECORDS * (len(PATIENTS) - 1 - PATIENTS.index(name)):
            sys.exit(f"{left} records are left in version {version}")
    print(json.dumps({"shape": cluster.source.shape, "step": step, "night": night} | figures), flush=True)
    return figures


def series(source: Hospital) -> dict[str, float]:
    options, last = source.options, source.options.nights
    unit = plain_load(options.baseline, source)["cpu_seconds"]
    with job(options.binary, source) as cluster:
        cluster.release(0)
        fresh = erase(cluster, "erase", 0, "first", [])
        again = erase(cluster, "erase again", 0, "second", [])
    with job(options.binary, source) as cluster:
        for night in range(last + 1):
            cluster.release(night)
        late = erase(cluster, "erase after dumps", last, "first", [])
    with job(options.binary, source) as cluster:
        for night in range(2):
            cluster.release(night)
            cluster.tessera("tag", f"night-{night}")
        tags = ["night-0", "night-1"]
        erase(cluster, "erase with two new tags", 1, "first", tags)
        tagged = erase(cluster, "erase again with two tags", 1, "second", tags)
    return {
        "unit_cpu_seconds": unit,
        "erase_cpu": fresh["cpu_seconds"] / unit,
        "erase_again_cpu": again["cpu_seconds"] / unit,
        "erase_after_dumps_cpu": late["cpu_seconds"] / unit,
        "each_tag_cpu_share": (tagged["cpu_seconds"] - again["cpu_seconds"]) / len(tags) / unit,
        "each_tag_disk_share": (tagged["disk_mb"] - again["disk_mb"]) / len(tags) / again["disk_mb"],
        "busiest_over_mean": max(it["busiest_over_mean"] for it in (fresh, again, late)),
    }


def main() -> None:
    options = parsed_options(__doc__, nights=6)
    options.folder.mkdir(parents=True, exist_ok=True)
    os.environ["TESSERA_KEEP_NAMED"] = "1s"
    for shape in options.shapes:
        for name, value in series(Hospital(options, shape)).items():
            print(f"figure {shape}.{name} {value:.3f}{verdict(BOUNDS if name.endswith('_cpu') else None, value)}")


if __name__ == "__main__":
    main()
