"""Times a night under each kind of failure, over the same night without it, and measures what grows with the cluster.

Each scene starts a new cluster, in which each node has one worker and, if there are enough, a core to itself. Look-ups
and updates come steadily. A wrong answer or a lost update ends the program. Each scene prints a line of JSON, and the
last lines read `figure SCENE.NAME VALUE`. Run `python3 -m benchmarks.failures`.
"""

import argparse
import json
import random
import resource
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from functools import cache, partial
from itertools import cycle
from pathlib import Path

from . import traffic
from .stage import PATIENCE_SECONDS, Figures, Graph, Night, Stage, patiently
from .traffic import Sample

WARM_UP_SECONDS, MOVE_SECONDS, READS_ALONE_SECONDS = 2, 2, 3
NIGHTS_OF_SAVES, SMALL_UPDATES, JOINS = 5, 10, 10
FIRST_RUN_NODES = 32
SCENES = ["slow", "moving", "crashes", "rebuild", "stops", "pair", "overload", "saves", "growth", "crowded"]


@contextmanager
def meanwhile(act: Callable[[threading.Event], None]) -> Iterator[threading.Event]:
    """Has `act` go on until its event is set."""
    is_over = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        acting = pool.submit(act, is_over)
        try:
            yield is_over
        finally:
            is_over.set()
        acting.result()


class Fault:
    """That of a scene. It is given up after some times the calm night, since a cluster may get nowhere under it."""

    def __init__(self, stage: Stage, options: argparse.Namespace, scene: str, calm: Figures) -> None:
        self.stage, self.scene, self.victims = stage, scene, stage.victims()
        self.seconds_max = options.give_up * calm.get("seconds", 0) or PATIENCE_SECONDS
        self.between_crashes = calm.get("longest_round" if scene == "rebuild" else "seconds", 0) / 2
        self.capacity = traffic.capacity(stage.addresses) if scene == "overload" else 0
        self.further_reads, self.samples = 2 * self.capacity - options.reads, list[Sample]()
        self.alone_from = self.upload_seconds = 0.0

    def from_before_the_upload(self, is_over: threading.Event) -> None:
        if self.scene == "overload":
            with traffic.steady(self.stage.addresses, self.stage.folder, read=self.further_reads) as self.samples:
                is_over.wait()
        for victim in cycle(self.victims if self.scene in ("slow", "moving") else []):
            with self.stage.at_a_third(victim):
                if is_over.wait(MOVE_SECONDS if self.scene == "moving" else None):
                    return

    def in_the_run(self, is_over: threading.Event) -> None:
        draws, due = random.Random(0), time.monotonic() + self.between_crashes / 2
        while self.between_crashes and not is_over.wait(due - time.monotonic()):
            if self.scene in ("crashes", "stops", "rebuild"):
                victim = draws.choice(self.victims)
                (self.stage.terminate if self.scene == "stops" else self.stage.kill)(victim)
                self.stage.start(victim)
            for victim in self.victims[-2:] if self.scene == "pair" else []:
                self.stage.kill(victim)
            due = max(due + self.between_crashes, time.monotonic())

    def strike(self, files: list[Path]) -> Night:
        """At the night of the last of `files`, or else at a rebuild. Each file is sent while the one before is reasoned over."""
        with meanwhile(self.from_before_the_upload) as lasting:
            time.sleep(WARM_UP_SECONDS)
            self.alone_from = time.monotonic()
            time.sleep(READS_ALONE_SECONDS if self.capacity else 0)
            began = time.monotonic()
            for file in files:
                self.stage.save(file)
            self.upload_seconds = time.monotonic() - began
            with meanwhile(self.in_the_run) as striking, ThreadPoolExecutor(1) as pool:
                night = pool.submit(partial(self.stage.night, files[-1]) if files else self.stage.rebuild)
                wait([night], self.seconds_max)
                lasting.set()
                striking.set()
        return night.result()

    def figures(self, night: Night, samples: list[Sample]) -> Figures:
        """The reads are those that were due while both the night and the fault lasted."""
        seconds = min(night.seconds, self.seconds_max)
        reads = [it for it in samples if it.kind == "read" and night.began <= it.due < night.began + seconds]
        waits = sorted(read.seconds for read in reads if read.is_good)
        figures = {
            "seconds": night.seconds,
            "upload_seconds": self.upload_seconds,
            "attempts": len(night.report["attempts"]),
            "from_batches": int(night.report["from_batches"]),
            "reads": len(reads),
            "refused": len(reads) - len(waits),
            "not_sent": sum(read.answer.status == traffic.NOT_SENT for read in reads),
            "p99_seconds": waits[len(waits) * 99 // 100] if waits else seconds,
            "longest_save": max((it.seconds for it in samples if it.kind == "save"), default=0),
            "longest_round": max(it["seconds"] for it in night.report["rounds"]),
        }
        if self.capacity:
            figures |= {"capacity": self.capacity, "answered": len(waits) / seconds / self.capacity}
            alone = (it for it in samples if it.kind == "read" and 0 <= it.due - self.alone_from < READS_ALONE_SECONDS)
            waits = sorted(read.seconds for read in alone if read.is_good)
            figures["answered_alone"] = len(waits) / READS_ALONE_SECONDS / self.capacity
            figures["p99_alone_seconds"] = waits[len(waits) * 99 // 100] if waits else READS_ALONE_SECONDS
        return figures


def play(options: argparse.Namespace, graph: Graph, scene: str, calm: Figures) -> Figures:
    """Without the figures of a `calm` scene, nothing fails. A rebuild has no updates beside it."""
    files = [graph.night(1 + n) for n in range({"rebuild": 0, "saves": NIGHTS_OF_SAVES}.get(scene, 1))]
    with ExitStack() as stack:
        stage = Stage(options, stack, can_slow=scene in ("slow", "moving"))
        stage.load(graph)
        fault, updates = Fault(stage, options, scene, calm), options.updates / 2 if files else 0
        with traffic.steady(stage.addresses, stage.folder, read=options.reads, save=updates, update=updates) as samples:
            night = fault.strike(files)
        samples += fault.samples
        stage.audit(graph.expectations(len(files)), samples)
    if options.verbose:
        print(*(f"  {attempt}" for attempt in night.report["attempts"]), sep="\n")
        print(" ", *(f"{it['phase']} {it['seconds']:.2f}," for it in night.report["phases"]))
        print("  rounds:", *(f"{it['seconds']:.2f}" for it in night.report["rounds"][:40]))
    return said(scene, fault.figures(night, samples))


def crowded(options: argparse.Namespace, graph: Graph) -> Figures:
    """Many more nodes than cores publish an update and a night. A first run on all would need too many threads."""
    figures, night = Figures(), graph.night(1)
    with ExitStack() as stack:
        crowd = argparse.Namespace(**vars(options) | {"nodes": options.crowd})
        stage = Stage(crowd, stack, "--partitions", str(4 * options.crowd))
        with stage.drained(range(FIRST_RUN_NODES, options.crowd)):
            stage.load(graph)
        works: dict[str, Callable[[], object]] = {
            "update": partial(stage.client, 0, "update", "--no-wait", traffic.insertion("<x:a>").text),
            "night": partial(stage.save, night),
        }
        for name, save in works.items():
            save()
            report = json.loads(stage.client(0, "run", "--json"))
            figures |= {f"{name}_seconds": report["seconds"], f"{name}_attempts": len(report["attempts"])}
            figures[f"{name}_members"] = len(report["load"])
            if options.verbose:
                print(name, *(f"  {attempt}" for attempt in report["attempts"]), sep="\n", flush=True)
        stage.audit(graph.expectations(1), [])
        figures["elections"] = sum(log.read_text().count(": leading") for log in stage.folder.glob("*.log"))
    return said("crowded", figures)


def costs(options: argparse.Namespace, graph: Graph, nodes: int, partitions: int) -> Figures:
    """The CPU is in seconds on all nodes together, but the night's is for each node."""
    threads, night, records = [0.0], graph.night(1), [f"<x:record-{n}>" for n in range(1 + SMALL_UPDATES)]

    def watch(is_over: threading.Event) -> None:
        while not is_over.wait(0.1):
            threads.append(stage.most_of_a_node()["threads"])

    def insert(records: list[str]) -> None:
        for record in records:
            patiently(partial(stage.post, "update", traffic.insertion(record).text))

    def publish() -> None:
        stage.save(night)
        stage.client(0, "run")

    def join() -> None:
        query = "SELECT ?c (COUNT(*) AS ?n) { ?x <https://ontology.verdant.example/core#name> ?y ; a ?c } GROUP BY ?c"
        for _ in range(JOINS):
            stage.post("query", query)

    with ExitStack() as stack:
        stage = Stage(argparse.Namespace(**vars(options) | {"nodes": nodes}), stack, "--partitions", str(partitions))
        with meanwhile(watch):
            stage.load(graph)
        insert(records[:1])
        updates_cpu, night_cpu, join_cpu = stage.cpu_seconds(lambda: insert(records[1:]), publish, join)
        figures = {"update_cpu": updates_cpu / SMALL_UPDATES, "night_cpu": night_cpu / nodes, "join_cpu": join_cpu}
        figures |= {"threads": max(threads), "sockets_a_peer": stage.most_of_a_node()["sockets"] / (nodes - 1)}
        stage.audit(graph.expectations(1), [])
        if set(stage.post("query", "SELECT ?s { ?s a <x:Super> }").split()[1:]) != set(records):
            sys.exit("the updates' records are not those that were sent")
    return said(f"{nodes} nodes, {partitions} partitions", figures)


def growth(options: argparse.Namespace, graph: Graph) -> Iterator[tuple[str, Figures]]:
    """The CPU is given over that of the first size."""
    first, *others = options.sizes
    least = costs(options, graph, first, 4 * first)
    yield f"nodes_{first}", {name: it for name, it in least.items() if not name.endswith("_cpu")}
    shapes = {f"partitions_{options.partitions}": (first, options.partitions)}
    for scene, shape in (shapes | {f"nodes_{size}": (size, 4 * size) for size in others}).items():
        figures = costs(options, graph, *shape)
        yield scene, {name: it / least[name] if name.endswith("_cpu") else it for name, it in figures.items()}


def said(scene: str, figures: Figures) -> Figures:
    print(json.dumps({"scene": scene} | {name: round(it, 3) for name, it in figures.items()}), flush=True)
    return figures


def measure(options: argparse.Namespace, folder: Path) -> Iterator[tuple[str, Figures]]:
    graph = Graph(options.binary, folder, options.triples, options.step)
    small = graph._replace(triples=options.small_triples, step=1)

    @cache
    def calm(scene: str) -> Figures:
        turns = [play(options, graph, scene, {}) for _ in range(options.calm_turns)]
        return {name: statistics.median(turn[name] for turn in turns) for name in turns[0]}

    for scene in options.scenes or SCENES:
        if scene == "growth":
            yield from growth(options, small)
        elif scene == "crowded":
            yield scene, crowded(options, small)
        else:
            usual = calm("rebuild" if scene == "rebuild" else "calm")
            figures = play(options, graph, scene, usual)
            figures |= {"night": figures["seconds"] / usual["seconds"], "calm_seconds": usual["seconds"]}
            figures["longest_save"] /= usual["seconds"]
            figures["upload"] = figures["upload_seconds"] / usual["upload_seconds"] if scene == "overload" else 0
            of_overload = ["upload", "answered", "p99_seconds", "answered_alone", "p99_alone_seconds"]
            more = {"pair": ["from_batches"], "overload": of_overload}.get(scene, [])
            names = ["longest_save"] if scene == "saves" else ["night", "calm_seconds", "attempts", "refused", *more]
            yield scene, {name: figures[name] for name in names}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "--scene", dest="scenes", action="append", choices=SCENES, help="may be repeated (default: all)"
    )
    parser.add_argument("--binary", required=True)
    parser.add_argument("--sizes", type=int, nargs="+", default=[8, 32, 64], help="the clusters of the growth scene")
    parser.add_argument("--slow-by", choices=["quota", "neighbours"], default="quota", help="what takes a node's core")
    parser.add_argument("--verbose", action="store_true", help="show each run's attempts")
    for name, default, meaning in [
        ("folder", "target", "where the data and the nodes' files go"),
        ("triples", "12M", "of the base"),
        ("step", 16, "so many generated nights, each 1.25%% of the base, make one night"),
        ("nodes", 6, "at least five"),
        ("crowd", 200, "the nodes of the crowded scene"),
        ("segment-copies", 0, "of each partition, unless it is 0"),
        ("calm-turns", 3, "the calm night is the median of so many"),
        ("reads", 1500, "look-ups a second"),
        ("updates", 6, "a second, of which half wait until they are visible"),
        ("give-up", 10, "end a fault after so many times the calm night"),
        ("small-triples", "400k", "of the base in the growth and crowded scenes"),
        ("partitions", 4096, "the most in the growth scene"),
        ("ram-mib", 4096, "of each node's machine"),
        ("port", 21000, "of the first node; each takes ten"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=f"{meaning} (default: {default})")
    parser.set_defaults(workers=1, rules="owl-horst", limit_cache=False, disk_mb=0, disk_iops=0)
    options, lines = parser.parse_args(), list[str]()
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        try:
            for scene, figures in measure(options, Path(folder)):
                lines += [f"figure {scene}.{name} {round(it, 2):g}" for name, it in figures.items()]
        finally:
            print("\n".join(lines))


if __name__ == "__main__":
    main()
