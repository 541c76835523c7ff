"""The cluster of `failures.py`, whose nodes can be slowed, stopped and started again, and the data that it is given."""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from . import traffic
from .first_byte import POLL_SECONDS, Cluster, new_cgroup
from .traffic import Sample

Figures = dict[str, float]
Result = TypeVar("Result")
CORES = sorted(os.sched_getaffinity(0))
SETTLE_SECONDS, PATIENCE_SECONDS = 2, 300
PERIOD_MICROSECONDS = 10_000
BASE_FILES = 6


def patiently(attempt: Callable[[], Result]) -> Result:
    """Tries again after a refusal, or a result that is false."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        with suppress(OSError):
            if result := attempt():
                return result
        time.sleep(POLL_SECONDS)
    raise TimeoutError(f"the cluster has not got there in {PATIENCE_SECONDS} s")


class Graph(NamedTuple):
    """Generated files. One of its nights is `step` of the generator's."""

    binary: str
    folder: Path
    triples: str
    step: int

    def file(self, name: str, *calls: list[str]) -> Path:
        if not (path := self.folder / f"{self.triples}-{self.step}-{name}").exists():
            with path.open("wb") as file:
                for call in calls:
                    subprocess.run([self.binary, "generate", "--triples", self.triples, *call], stdout=file, check=True)
        return path

    def base(self) -> list[Path]:
        (things := self.folder / "things.nt").write_text(traffic.TRIPLES)
        return [things, *(self.file(f"base-{n}.nt", ["--part", f"{n}/{BASE_FILES}"]) for n in range(BASE_FILES))]

    def night(self, night: int) -> Path:
        return self.file(f"{night}.nt", *(["--night", str(night * self.step - n)] for n in reversed(range(self.step))))

    def expectations(self, night: int) -> Path:
        return self.file(f"{night}.expect", ["--night", str(night * self.step), "--expect"])


class Night(NamedTuple):
    """From when it was saved until it was visible."""

    began: float
    seconds: float
    report: dict[str, Any]


class Stage(Cluster):
    """The first node is never stopped, and is the one that the benchmark itself asks."""

    def __init__(self, options: argparse.Namespace, stack: ExitStack, *init: str, can_slow: bool = False) -> None:
        self.can_slow, self.cpus, self.slow_by = can_slow, list[Path](), options.slow_by
        copies = ["--segment-copies", str(options.segment_copies)] if options.segment_copies else []
        super().__init__(options.binary, options, stack, *copies, *init)
        self.addresses = [url.removeprefix("http://") for url in self.urls]
        os.sched_setaffinity(0, CORES[options.nodes :] or CORES)

    def cgroups(self, index: int, options: argparse.Namespace, stack: ExitStack) -> Iterator[Path]:
        if self.can_slow:
            self.cpus.append(new_cgroup("cpu", index, {"cpu.cfs_period_us": str(PERIOD_MICROSECONDS)}, stack))
            yield self.cpus[index]

    def start(self, index: int, *prefix: str) -> None:
        super().start(index, "taskset", "-c", str(CORES[index % len(CORES)]), *prefix)
        self.stack.callback(self.kill, index)

    def kill(self, index: int) -> None:
        if (process := self.processes[index]).returncode is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def terminate(self, index: int) -> None:
        self.processes[index].terminate()
        self.processes[index].wait()

    @contextmanager
    def at_a_third(self, index: int) -> Iterator[None]:
        with ExitStack() as stack:
            if self.slow_by == "quota":
                (quota := self.cpus[index] / "cpu.cfs_quota_us").write_text(str(PERIOD_MICROSECONDS // 3))
                stack.callback(quota.write_text, "-1")
            # The node's group has the weight of one such program.
            for _ in range(2 if self.slow_by == "neighbours" else 0):
                command = ["taskset", "-c", str(CORES[index % len(CORES)]), "sh", "-c", "while :; do :; done"]
                stack.callback(stack.enter_context(subprocess.Popen(command, start_new_session=True)).kill)
            yield

    @contextmanager
    def drained(self, numbers: range) -> Iterator[None]:
        """These nodes are given nothing meanwhile. Afterwards the partitions are moved to them."""

        def ask(method: str, number: int) -> Any:
            request = urllib.request.Request(f"{self.urls[0]}/admin/nodes/{number}/drain", method=method)
            with urllib.request.urlopen(request, timeout=PATIENCE_SECONDS) as response:
                return response.read()

        def copies_fetched() -> list[int]:
            time.sleep(SETTLE_SECONDS)
            return [node["stored_bytes"] for node in patiently(lambda: self.get("/status"))["nodes"]]

        for number in numbers:
            patiently(partial(ask, "PUT", number))
        yield
        for number in numbers:
            patiently(partial(ask, "DELETE", number))
        patiently(lambda: all(stored := copies_fetched()) and stored == copies_fetched())

    def get(self, path: str) -> Any:
        with urllib.request.urlopen(self.urls[0] + path, timeout=PATIENCE_SECONDS) as response:
            return json.load(response)

    def post(self, kind: str, text: str) -> str:
        headers = {"Content-Type": f"application/sparql-{kind}", "Accept": "text/tab-separated-values"}
        request = urllib.request.Request(f"{self.urls[0]}/sparql", text.encode(), headers)
        with urllib.request.urlopen(request, timeout=PATIENCE_SECONDS) as response:
            return str(response.read().decode())

    def victims(self) -> list[int]:
        """Neither the leader nor the first node."""
        leaders = patiently(lambda: [node["address"] for node in self.get("/status")["nodes"] if node["leader"]])
        return [index for index, address in enumerate(self.addresses) if index and address not in leaders]

    def load(self, graph: Graph) -> None:
        files = graph.base()
        with ThreadPoolExecutor(len(files)) as pool:
            list(pool.map(lambda index: self.client(index, "ingest", str(files[index])), range(len(files))))
        self.client(0, "run")
        patiently(lambda: not self.get("/status")["under_replicated"])

    def save(self, file: Path) -> None:
        self.client(0, "ingest", str(file), "--id", file.stem)

    def night(self, file: Path) -> Night:
        """Waits for a saved file, which the runs of the steady updates take in."""
        began, version = time.monotonic(), patiently(lambda: self.get(f"/batches/{file.stem}"))["version"]
        patiently(lambda: self.get("/versions/latest")["version"] >= version)
        seconds, last = time.monotonic() - began, patiently(lambda: self.get("/status"))["last_run"]
        reports = (patiently(partial(self.get, f"/runs/{run}")) for run in range(last, 0, -1))
        return Night(began, seconds, next(report for report in reports if report["version"] == version))

    def rebuild(self) -> Night:
        began, command = time.monotonic(), [self.binary, "run", "--rebuild", "--json", "--url", self.urls[0]]
        report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
        return Night(began, report["seconds"], report)

    def audit(self, expectations: Path, samples: list[Sample]) -> None:
        if wrong := [sample for sample in samples if sample.answer.is_wrong]:
            sys.exit(f"{len(wrong)} answers were wrong, such as {wrong[0]}")
        self.client(0, "run")
        found = set(patiently(lambda: self.post("query", "SELECT ?s { ?s a <x:Super> }")).split())
        if lost := {sample.record for sample in samples if sample.record and sample.is_good} - found:
            sys.exit(f"{len(lost)} acknowledged updates are lost, such as {min(lost)}")
        patiently(lambda: self.check(expectations))

    def most_of_a_node(self) -> Figures:
        threads, sockets, nodes = Counter[int](), Counter[int](), self.nodes
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (node := os.getsid(int(process.name))) in nodes:
                    threads[node] += len(os.listdir(process / "task"))
                    sockets[node] += sum(os.readlink(it).startswith("socket:") for it in (process / "fd").iterdir())
        return {"threads": max(threads.values()), "sockets": max(sockets.values())}

    def cpu_seconds(self, *works: Callable[[], object]) -> Iterator[float]:
        """Of each work and what follows it, less what the nodes use while idle."""

        def used(work: Callable[[], object]) -> tuple[float, float]:
            began, before = time.monotonic(), self.counters()["cpu_ms"]
            work()
            time.sleep(SETTLE_SECONDS)
            return (self.counters()["cpu_ms"] - before) / 1000, time.monotonic() - began

        time.sleep(SETTLE_SECONDS)
        idle, idle_seconds = used(lambda: None)
        for cpu, seconds in map(used, works):
            yield cpu - idle * seconds / idle_seconds
