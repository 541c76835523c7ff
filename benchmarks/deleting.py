"""Times a deletion against adding the same triples back, and a change of rules against a rebuild, on a cluster that it starts.

It takes the graphs and the options of first_byte.py, and uses only the base, whose files must be plain N-Triples. The triples are
drawn at random, but none is schema. Once they are back, the base's answers are checked.
"""

import json
import random
import re
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from benchmarks.first_byte import Cluster, parsed_options

ONE_IN = (800, 200)
SCHEMA = re.compile(r"<http://www.w3.org/(2002/07/owl|2000/01/rdf-schema)#(?!sameAs|label|comment)|_:")
# The subjects of the deleted triples are marked for them.
RULES = {
    "lower.n3": "{ ?x <urn:marked> ?m . ?x a ?c } => { ?x <urn:marked-as> ?c } .",
    "upper.srl": "RULE { ?x <urn:marked-as> ?c } WHERE { ?x <urn:marked> ?m ; a ?c NOT { ?c <urn:marked> ?n } }",
}


def drawn(files: list[Path]) -> list[str]:
    """The triples for the largest deletion, in no order."""
    draws, lines = random.Random(1), list[str]()
    for file in files:
        with file.open() as text:
            lines += (line for line in text if draws.random() * min(ONE_IN) < 1 and not SCHEMA.search(line))
    draws.shuffle(lines)
    return lines


def run(cluster: Cluster, *commands: list[str]) -> dict[str, float]:
    """From the first of the commands until the run after them has published."""
    cluster.wait_until_idle()
    before, began = cluster.counters(), time.monotonic()
    for command in commands:
        cluster.client(0, *command)
    url = f"{cluster.urls[0]}/runs"
    with urllib.request.urlopen(f"{url}?rebuild={json.dumps(not commands)}", b"") as response:
        report = json.load(response) | {"state": "running"}
    while report["state"] == "running":
        with urllib.request.urlopen(f"{url}/{report['run']}?wait_ms=20000") as response:
            report = json.load(response)
    assert report["state"] == "published", report
    seconds, used = time.monotonic() - began, cluster.counters() - before
    return {
        "seconds": round(seconds, 2),
        "cpu_seconds": used["cpu_ms"] / 1e3,
        "read_mb": used["read"] // 10**6,
        "rebuild": report["rebuild"],
    }


def steps(cluster: Cluster, graph: Path, lines: list[str]) -> Iterator[tuple[str, dict[str, float]]]:
    def file(name: str, text: str) -> str:
        (cluster.folder / name).write_text(text)
        return str(cluster.folder / name)

    for one_in in ONE_IN:
        some = lines[: len(lines) * min(ONE_IN) // one_in]
        yield f"delete 1/{one_in}", run(cluster, ["ingest", file(f"{one_in}.rdfp", "".join(f"D {it}" for it in some))])
        yield f"add back 1/{one_in}", run(cluster, ["ingest", file(f"{one_in}.nt", "".join(some))])
    cluster.check(graph / "0.expect")
    run(cluster, ["ingest", file("marks.nt", "".join(f"{it.split()[0]} <urn:marked> <urn:m> .\n" for it in lines))])
    for name, text in RULES.items():
        yield f"add {name}", run(cluster, ["admin", "rules", cluster.rules, file(name, text)])
        yield f"remove {name}", run(cluster, ["admin", "rules", cluster.rules])
    yield "rebuild", run(cluster)


def main() -> None:
    options = parsed_options(__doc__)
    for graph in options.graphs:
        files = sorted((graph / "0").iterdir())
        lines = drawn(files)
        for binary in options.binary * options.repeats:
            with ExitStack() as stack:
                cluster = Cluster(binary, options, stack)
                cluster.publish(files)
                for step, figures in steps(cluster, graph, lines):
                    print(json.dumps({"binary": binary, "graph": graph.name, "step": step} | figures), flush=True)


if __name__ == "__main__":
    main()
