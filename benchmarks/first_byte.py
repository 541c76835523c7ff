"""Times the nightly job from its first byte, on a cluster that it starts here, and checks the answers.

A graph is a folder. Its subfolders 0, 1, ... hold the files of the base and of each night, which are sent side by side.
`N.expect` has the queries and answers after step N: the output of `tessera generate --expect`, or lines of an answer,
a tab and a query. Binaries take turns, and each step prints one line of JSON.
"""

import argparse
import json
import math
import os
import resource
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

LOOK_SECONDS, POLL_SECONDS = 0.2, 0.02
# Nodes are idle once each has used less than this share of a core for that long.
IDLE_SHARE, IDLE_SECONDS = 0.05, 4


class Cluster:
    """Each node is a session of its own, by which its child processes are found."""

    def __init__(self, binary: str, options: argparse.Namespace, stack: ExitStack, *init: str) -> None:
        self.binary, self.rules, self.stack = binary, options.rules, stack
        self.commands, self.processes = list[list[str]](), dict[int, subprocess.Popen[bytes]]()
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.folder)))
        addresses = [f"127.0.0.1:{options.port + 10 * index}" for index in range(options.nodes)]
        self.urls = [f"http://{address}" for address in addresses]
        # A port that is taken must end the program, or it would send its data to somebody else's cluster.
        for port in range(options.port, options.port + 10 * options.nodes):
            socket.create_server(("127.0.0.1", port)).close()
        for index, address in enumerate(addresses):
            command = [binary, "node", "--data", str(self.folder / str(index)), "--listen", address]
            command += ["--seeds", ",".join(addresses), "--machine", f"m{index}", "--workers", str(options.workers)]
            command += ["--memory", f"{options.ram_mib * 3 // 4}MiB"]
            for group in self.cgroups(index, options, stack):
                command = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', str(group), *command]
            self.commands.append(command)
            self.start(index)
        self.client(0, "init", "--nodes", str(options.nodes), "--rules", options.rules, *init)

    @property
    def nodes(self) -> list[int]:
        return [process.pid for process in self.processes.values()]

    def start(self, index: int, *prefix: str) -> None:
        with (self.folder / f"{index}.log").open("a") as log:
            node = subprocess.Popen([*prefix, *self.commands[index]], stdout=log, stderr=log, start_new_session=True)
        self.processes[index] = self.stack.enter_context(node)
        self.stack.callback(node.terminate)

    def cgroups(self, index: int, options: argparse.Namespace, stack: ExitStack) -> Iterator[Path]:
        """Those that limit one node."""
        disk = self.folder.stat().st_dev
        rates = {"iops": options.disk_iops, "bps": options.disk_mb * 10**6}
        limits = {
            "memory": {"memory.limit_in_bytes": str(options.ram_mib << 20)} if options.limit_cache else {},
            "blkio": {
                f"blkio.throttle.{way}_{unit}_device": f"{os.major(disk)}:{os.minor(disk)} {rate}"
                for way in ("read", "write")
                for unit, rate in rates.items()
                if rate
            },
        }
        yield from (new_cgroup(kind, index, settings, stack) for kind, settings in limits.items() if settings)

    def client(self, node: int, *arguments: str) -> str:
        command = [self.binary, *arguments, "--url", self.urls[node % len(self.urls)]]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            sys.exit(f"{' '.join(command)}: {done.stderr}")
        return done.stdout

    def version(self) -> int:
        with urllib.request.urlopen(f"{self.urls[0]}/versions/latest") as response:
            return int(json.load(response)["version"])

    def disk_bytes(self) -> int:
        """Of the nodes' files, with the open ones that have no name."""
        blocks = dict[int, int]()
        for folder, _, names in os.walk(self.folder):
            for name in names:
                with suppress(FileNotFoundError):
                    found = Path(folder, name).stat()
                    blocks[found.st_ino] = found.st_blocks
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                for descriptor in (process / "fd").iterdir() if os.getsid(int(process.name)) in self.nodes else []:
                    with suppress(OSError):
                        if (found := descriptor.stat()).st_nlink == 0:
                            blocks[found.st_ino] = found.st_blocks
        return 512 * sum(blocks.values())

    def counters(self) -> Counter[str]:
        """What the nodes and the clients have used so far."""
        clients = resource.getrusage(resource.RUSAGE_CHILDREN)
        total = Counter({"cpu_ms": round(1000 * (clients.ru_utime + clients.ru_stime))})
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(FileNotFoundError, ProcessLookupError):
                fields = (process / "stat").read_text().rpartition(")")[2].split()
                if int(fields[3]) in self.nodes:
                    io = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
                    total["cpu_ms"] += 1000 * sum(map(int, fields[11:15])) // os.sysconf("SC_CLK_TCK")
                    total.update(read=int(io["read_bytes"]), written=int(io["write_bytes"]))
        total["sent"] = int(Path("/proc/net/dev").read_text().partition(" lo:")[2].split()[0])
        return total

    def wait_until_idle(self) -> None:
        used, quiet = self.counters()["cpu_ms"], 0
        while quiet < IDLE_SECONDS:
            time.sleep(1)
            before, used = used, self.counters()["cpu_ms"]
            quiet = quiet + 1 if used - before < 1000 * IDLE_SHARE * len(self.nodes) else 0

    def publish(self, files: list[Path]) -> dict[str, float]:
        version, before, began = self.version(), self.counters(), time.monotonic()
        with ThreadPoolExecutor(len(files)) as pool:
            list(pool.map(lambda index: self.client(index, "ingest", str(files[index])), range(len(files))))
            saved, running, uploaded = time.monotonic(), pool.submit(self.client, 0, "run", "--json"), self.counters()
            # The command goes on until the run's report is whole.
            while not running.done() and self.version() == version:
                time.sleep(POLL_SECONDS)
            published = time.monotonic()
            report = json.loads(running.result())
        self.wait_until_idle()
        after = self.counters()
        return {
            "seconds": published - began,
            "ingest_seconds": saved - began,
            "rounds": report["round"] + 1,
            "exchanges": sum(it.get("exchanges", 0) for it in report["rounds"]),
            "retired": sum(it["retired"] for it in report["rounds"]),
            "cpu_seconds": (after["cpu_ms"] - before["cpu_ms"]) / 1e3,
            "read_mb": (after["read"] - before["read"]) / 1e6,
            "written_mb": (after["written"] - before["written"]) / 1e6,
            "sent_after_ingest_mb": (after["sent"] - uploaded["sent"]) / 1e6,
        }

    def step(self, files: list[Path]) -> dict[str, float]:
        fullest = 0
        with ThreadPoolExecutor(1) as pool:
            publishing = pool.submit(self.publish, files)
            while not publishing.done():
                began = time.monotonic()
                fullest = max(fullest, self.disk_bytes())
                time.sleep(max(LOOK_SECONDS, 10 * (time.monotonic() - began)))
        disks = {"fullest_mb": fullest, "at_rest_mb": self.disk_bytes()}
        return publishing.result() | {name: used / 1e6 for name, used in disks.items()}

    def check(self, expectations: Path) -> int:
        """How many answers there were. A wrong one ends the program."""
        lines = expectations.read_text().splitlines()
        for line in lines:
            if line.startswith("{"):
                expected, query = json.dumps(json.loads(line)["answer"]), json.loads(line)["query"]
            else:
                expected, query = line.split("\t")
            url = f"{self.urls[0]}/sparql?{urllib.parse.urlencode({'query': query})}"
            request = urllib.request.Request(url, headers={"Accept": "application/sparql-results+json"})
            with urllib.request.urlopen(request) as response:
                answer = json.load(response)
            if "boolean" in answer:
                found = json.dumps(answer["boolean"])
            else:
                found = answer["results"]["bindings"][0][answer["head"]["vars"][0]]["value"]
            if found != expected:
                sys.exit(f"{self.binary} answers {found} and not {expected} to {query}")
        return len(lines)


def new_cgroup(kind: str, index: int, settings: dict[str, str], stack: ExitStack) -> Path:
    """A child of this process's own cgroup, for one node."""
    lines = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    own = {name: path for _, names, path in lines for name in names.split(",")}
    group = Path(f"/sys/fs/cgroup/{kind}{own[kind]}") / f"tessera-{os.getpid()}-{index}"
    group.mkdir()
    stack.callback(remove_once_empty, group)
    for name, value in settings.items():
        (group / name).write_text(value)
    return group


def remove_once_empty(group: Path) -> None:
    """A node's child processes outlast it by a moment."""
    while (group / "cgroup.procs").read_text():
        time.sleep(LOOK_SECONDS)
    group.rmdir()


def parsed_options(description: str | None = __doc__) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("graphs", nargs="+", type=Path)
    parser.add_argument("--binary", action="append", required=True)
    parser.add_argument("--folder", default="target", help="where the nodes keep their data")
    parser.add_argument("--rules", default="owl-horst")
    parser.add_argument("--limit-cache", action="store_true", help="hold each node and its page cache to --ram-mib")
    for name, default, meaning in [
        ("nodes", 4, "how many"),
        ("workers", 2, "of each node"),
        ("ram-mib", 8192, "of each node's machine; its --memory is three quarters of that"),
        ("disk-mb", 0, "limit each node to reading, and to writing, so many MB a second"),
        ("disk-iops", 0, "the same for requests"),
        ("repeats", 1, "turns of each binary"),
        ("port", 21000, "of the first node"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{meaning} (default: {default})")
    return parser.parse_args()


def main() -> None:
    options = parsed_options()
    seen = defaultdict[tuple[str, str, str], list[float]](list)
    for graph in options.graphs:
        steps = sorted((folder for folder in graph.iterdir() if folder.is_dir()), key=lambda folder: int(folder.name))
        for binary in options.binary * options.repeats:
            with ExitStack() as stack:
                cluster = Cluster(binary, options, stack)
                for step in steps:
                    figures = cluster.step(sorted(step.iterdir()))
                    row = {"binary": binary, "graph": graph.name, "step": step.name}
                    checked = {"answers": cluster.check(step.with_suffix(".expect"))}
                    print(json.dumps(row | {name: round(it, 2) for name, it in figures.items()} | checked), flush=True)
                    for name, figure in figures.items():
                        seen[binary, "base" if step.name == "0" else "nights", name].append(figure)
    for (binary, kind, name), values in seen.items():
        mean = statistics.geometric_mean(values) if min(values) > 0 else math.nan
        print(f"{binary} {kind} {name}: geometric mean {mean:.2f}, worst {max(values):.2f}", file=sys.stderr)


if __name__ == "__main__":
    main()
