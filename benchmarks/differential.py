"""Compares nights on one node with the same nights in differential dataflow, in turn.

The peer, in benchmarks/peer, has no equality, saves nothing and answers no queries. A graph is a folder as for
first_byte.py, in plain N-Triples; without any, it takes the generator's real nights. A night without a patch loses one
triple in 800 of the base. Each step prints a line of JSON. The last lines are the figures, each as `figure NAME RATIO`.
The status is 1 if the two ever count other facts.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from statistics import median

from .deleting import ONE_IN, drawn
from .dumps import ROOT, Step, built, output, verdict
from .first_byte import Cluster
from .night import printed, ratios

PEER = ROOT / "benchmarks" / "peer"
# What a figure must not exceed, and what we aim for.
BOUNDS = {"night_cpu": (1, 0.5)}
RULES_WITH_EQUALITY = re.compile(r'\{[^}]*\}\s*=>\s*\{[^}]*\} ; rdfs:label "rdfp(1|2|9|10)" \.')


def built_peer() -> Path:
    target = ROOT / "target" / "peer"
    subprocess.run(["cargo", "build", "--release", "--locked", "--target-dir", target], cwd=PEER, check=True)
    return target / "release" / "differential-peer"


def generate(graph: Path, options: argparse.Namespace) -> None:
    for night in range(options.nights + 1):
        folder = graph / str(night)
        folder.mkdir(parents=True)
        command = [options.binary, "generate", "--real-nights", f"--triples={options.triples}"]
        command += [f"--seed={options.seed}", f"--night={night}"]
        with (folder / "added.nt").open("w") as file:
            subprocess.run(command, stdout=file, check=True)
        if night:
            (folder / "deleted.rdfp").write_text(output(*command, "--patch"))


def prepare(graph: Path, into: Path, nights: int) -> list[Path]:
    """A folder for each step. The peer counts a triple as often as it is added, so only those that come once are deleted."""
    folders = [graph / str(night) for night in range(nights + 1)]
    added = [sorted(folder.glob("*.nt")) for folder in folders]
    patches = [[line for file in it.glob("*.rdfp") for line in file.read_text().splitlines(True)] for it in folders]
    deleted = [[line[2:] for line in patch if line.startswith("D ")] for patch in patches]
    if not any(deleted):
        lost = drawn(added[0])
        share = len(lost) * min(ONE_IN) // max(ONE_IN)
        deleted = [[], *(lost[night * share :][:share] for night in range(nights))]
    wanted, times = {line for lines in deleted for line in lines}, Counter[str]()
    for file in (file for files in added for file in files):
        with file.open() as text:
            times.update(filter(wanted.__contains__, text))

    steps = [into / str(night) for night in range(nights + 1)]
    for step, files, lines in zip(steps, added, deleted, strict=True):
        step.mkdir(parents=True)
        for file in files:
            (step / file.name).symlink_to(file.resolve())
        if lines:
            (step / "deleted.rdfp").write_text("".join(f"D {it}" for it in lines if times.pop(it, 0) == 1))
    return steps


def turn(steps: list[Path], rules: list[str], options: argparse.Namespace) -> Iterator[Step]:
    theirs = output(options.peer, options.set, str(options.workers), *steps).splitlines()
    with ExitStack() as stack:
        cluster = Cluster(options.binary, options, stack, *rules)
        for night, (step, peer) in enumerate(zip(steps, map(json.loads, theirs), strict=True)):
            own = cluster.publish(sorted(step.iterdir()))
            count = cluster.client(0, "query", "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }", "--format", "csv").split()[1]
            if int(count) != peer["facts"]:
                sys.exit(f"after {step}, tessera has {count} facts and the peer {peer['facts']}")
            yield {"side": "baseline", "night": night} | peer
            yield {"side": "binary", "night": night} | own


def parsed_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("graphs", nargs="*", type=Path)
    parser.add_argument("--binary", help="the one to measure (default: a release build of this tree)")
    parser.add_argument("--peer", help="the peer's binary (default: it is built)")
    parser.add_argument("--set", choices=["horst", "rdfs"], default="horst", help="the rules (default: horst)")
    parser.add_argument("--triples", default="10M", help="of the generated base (default: 10M)")
    parser.add_argument("--folder", type=Path, default=ROOT / "target", help="for the node's data and the graph")
    for name, default, meaning in [
        ("nights", 3, "after the base"),
        ("repeats", 3, "turns of each"),
        ("seed", 0, "of the generated graph"),
        ("workers", 4, "of each"),
        ("ram-mib", 16384, "of the node"),
        ("port", 21000, "of the node"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{meaning} (default: {default})")
    parser.set_defaults(rules="rdfs", nodes=1, limit_cache=False, disk_mb=0, disk_iops=0)
    options = parser.parse_args()
    options.binary, options.peer = options.binary or built(), options.peer or built_peer()
    return options


def main() -> None:
    options, seen = parsed_options(), list[Step]()
    options.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        horst, generated = Path(folder, "horst.n3"), Path(folder, "generated")
        horst.write_text(RULES_WITH_EQUALITY.sub("", next(ROOT.glob("crates/rules/**/owl-horst.n3")).read_text()))
        if not options.graphs:
            generate(generated, options)
        for place, graph in enumerate(options.graphs or [generated]):
            steps = prepare(graph, Path(folder, str(place)), options.nights)
            for number in range(options.repeats):
                for step in turn(steps, ["--rules", str(horst)] if options.set == "horst" else [], options):
                    seen.append(printed({"graph": graph.name, "turn": number} | step))
    for kind, is_night in [("night", True), ("first_run", False)]:
        for name, measure in [(f"{kind}_cpu", "cpu_seconds"), (f"{kind}_seconds", "seconds")]:
            turns = ratios([it for it in seen if bool(it["night"]) == is_night], measure)
            each = ", ".join(f"{it:.2f}" for it in turns)
            print(f"figure {name} {median(turns):.3f} (turns: {each}){verdict(BOUNDS.get(name), median(turns))}")


if __name__ == "__main__":
    main()
