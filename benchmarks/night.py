"""Compares a binary with a baseline, in turn: a first run, nights with deletions, and one small update.

It always takes the generator's real nights. Further graphs are folders as for first_byte.py. One that has no patch loses
one triple in 800 each night, so its base must be plain N-Triples, and its answers are checked once those are back.
The last night must have the fingerprint of a rebuild. Each step prints a line of JSON. The last lines are the figures,
each as `figure NAME RATIO`. The status is 1 if an answer is wrong; a figure that misses its bound only says so.
Release 0.5 reports no exchanges, so against it the rounds are compared in their place.
"""

import argparse
import json
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from statistics import geometric_mean, median

from .deleting import ONE_IN, drawn
from .dumps import RELEASE_0_5, ROOT, Step, built, output, verdict
from .first_byte import Cluster

GENERATED, PARTS = "generated", 4
# What a figure must not exceed, and what we aim for.
BOUNDS = {
    "night_cpu": (0.5, 0.3),
    "worst_shape_cpu": (0.75, 0.5),
    "night_seconds": (0.6, 0.4),
    "night_exchanges": (0.6, 0.35),
    "update_cpu": (0.5, 0.25),
    "first_run_cpu": (1, 0.75),
}


def generate(graph: Path, options: argparse.Namespace) -> None:
    jobs = list[list[str]]()
    for night in range(options.nights + 1):
        folder = graph / str(night)
        folder.mkdir(parents=True)
        command = [options.baseline, "generate", "--real-nights", f"--triples={options.triples}"]
        command += [f"--seed={options.seed}", f"--night={night}", *(f"--hard={kind}" for kind in options.hard)]
        files = {folder / f"{part}.nt.zst": f"--part={part}/{PARTS}" for part in range(PARTS)}
        files |= {folder / "deleted.rdfp": "--patch"} if night else {}
        for file, what in (files | {folder.with_suffix(".expect"): "--expect"}).items():
            script = '"$@" | zstd -1 > "$0"' if file.suffix == ".zst" else '"$@" > "$0"'
            jobs.append(["bash", "-o", "pipefail", "-c", script, str(file), *command, what])
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda job: output(*job), jobs))


def turn(binary: str, graph: Path, lost: list[str], options: argparse.Namespace) -> Iterator[Step]:
    """The base and the nights on a new cluster. Each night deletes its share of `lost`."""
    with ExitStack() as stack:
        cluster = Cluster(binary, options, stack)
        share, gone = len(lost) * min(ONE_IN) // max(ONE_IN), list[str]()
        for night in range(options.nights + 1):
            files = sorted((graph / str(night)).iterdir())
            if night and (some := lost[len(gone) :][:share]):
                files.append(cluster.folder / f"{night}.rdfp")
                files[-1].write_text("".join(f"D {line}" for line in some))
                gone += some
            figures = cluster.publish(files)
            answers = 0 if gone else cluster.check(graph / f"{night}.expect")
            yield figures | {"night": night, "answers": answers}

        fingerprint = [binary, "verify", "--fingerprint-only", "--url", cluster.urls[0]]
        maintained = output(*fingerprint)
        cluster.client(0, "run", "--rebuild")
        if maintained != output(*fingerprint):
            sys.exit(f"{binary}: the last night of {graph} has not the fingerprint of a rebuild")
        if gone:
            (cluster.folder / "back.nt").write_text("".join(gone))
            cluster.publish([cluster.folder / "back.nt"])
            cluster.check(graph / f"{options.nights}.expect")


def nights(graphs: list[Path], options: argparse.Namespace) -> Iterator[Step]:
    for graph in graphs:
        lost = [] if any(graph.glob("*/*.rdfp*")) else drawn(sorted((graph / "0").iterdir()))
        for nodes in options.cluster:
            layout = {"nodes": nodes, "workers": max(1, options.cores // nodes), "ram_mib": options.ram_mib // nodes}
            for number in range(options.repeats):
                for side in ("baseline", "binary"):
                    for step in turn(getattr(options, side), graph, lost, argparse.Namespace(**vars(options) | layout)):
                        yield {"side": side, "graph": graph.name, "nodes": nodes, "turn": number} | step


def updates(graph: Path, options: argparse.Namespace) -> Iterator[Step]:
    script: list[str | Path] = [sys.executable, ROOT / "benchmarks" / "updates.py", *sorted((graph / "0").iterdir())]
    script += ["--nodes=4", "--clients=1", f"--port={options.port}", f"--folder={options.folder}"]
    for number in range(options.repeats):
        for side in ("baseline", "binary"):
            figures = json.loads(output(*script, "--binary", getattr(options, side)))
            yield {"side": side, "graph": graph.name, "nodes": 4, "turn": number} | figures


def ratios(steps: list[Step], name: str) -> list[float]:
    """The binary's geometric mean over the baseline's, for each turn."""
    seen = defaultdict[tuple[int, str], list[float]](list)
    for step in steps:
        seen[step["turn"], step["side"]].append(step[name])
    turns = sorted({number for number, _ in seen})
    return [geometric_mean(seen[it, "binary"]) / geometric_mean(seen[it, "baseline"]) for it in turns]


def figures(steps: list[Step], small: list[Step]) -> dict[str, list[float]]:
    first, later = [it for it in steps if not it["night"]], [it for it in steps if it["night"]]
    shapes = {
        f"{graph}.night_cpu": ratios([it for it in later if it["graph"] == graph], "cpu_seconds")
        for graph in sorted({it["graph"] for it in later})
    }
    generated = [it for it in later if it["graph"] == GENERATED]
    if all(it["exchanges"] for it in generated):
        counts = {"night_exchanges": ratios(generated, "exchanges")}
    else:
        counts = {"night_rounds": ratios(generated, "rounds")}
    return {
        **shapes,
        **counts,
        "night_cpu": ratios(later, "cpu_seconds"),
        "worst_shape_cpu": max(shapes.values(), key=median),
        "night_seconds": ratios(later, "seconds"),
        "update_cpu": ratios(small, "cpu_ms"),
        "first_run_cpu": ratios(first, "cpu_seconds"),
        "first_run_seconds": ratios(first, "seconds"),
    }


def parsed_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("graphs", nargs="*", type=Path)
    parser.add_argument("--binary", help="the one to measure (default: a release build of this tree)")
    parser.add_argument("--baseline", help="it also generates the data (default: a build of release 0.5, from git)")
    parser.add_argument("--triples", default="60M", help="of the generated base (default: 60M)")
    parser.add_argument("--hard", action="append", default=[], help="as for `generate`, such as 3:merge")
    parser.add_argument("--cluster", type=int, action="append", help="nodes; may be repeated (default: 1 and 4)")
    parser.add_argument("--limit-cache", action="store_true", help="count the page cache in --ram-mib; it needs root")
    parser.add_argument("--folder", type=Path, default=ROOT / "target", help="for the nodes' data and the graph")
    for name, default, meaning in [
        ("nights", 4, "after the base"),
        ("repeats", 3, "turns of each binary"),
        ("seed", 0, "of the generated graph"),
        ("cores", 4, "workers of all nodes together"),
        ("ram-mib", 16384, "of all nodes together"),
        ("port", 21000, "of the first node"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{meaning} (default: {default})")
    parser.set_defaults(rules="owl-horst", disk_mb=0, disk_iops=0)
    options = parser.parse_args()
    if min(options.nights, options.repeats) < 1:
        parser.error("--nights and --repeats must be at least 1")
    options.binary, options.baseline = options.binary or built(), options.baseline or built(RELEASE_0_5)
    options.cluster = options.cluster or [1, 4]
    return options


def printed(step: Step) -> Step:
    print(json.dumps({name: round(it, 2) if isinstance(it, float) else it for name, it in step.items()}), flush=True)
    return step


def main() -> None:
    options = parsed_options()
    options.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        generated = Path(folder, GENERATED)
        generate(generated, options)
        steps = list(map(printed, nights([generated, *options.graphs], options)))
        small = list(map(printed, updates(generated, options)))
    for name, turns in figures(steps, small).items():
        each = ", ".join(f"{it:.2f}" for it in turns)
        print(f"figure {name} {median(turns):.3f} (turns: {each}){verdict(BOUNDS.get(name), median(turns))}")


if __name__ == "__main__":
    main()
