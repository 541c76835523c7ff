"""Measures nights of whole dumps on a cluster that it starts here, and checks the answers after each.

The unit is the baseline's plain first load of the first night's files. CPU includes the senders, and counts until the
nodes are idle. Each step prints a line of JSON. The last lines are the figures, each as `figure NAME VALUE`.
The status is 1 if an answer or a fingerprint is wrong; a figure that misses its bound only says so.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .first_byte import LOOK_SECONDS, Cluster

ROOT = Path(__file__).resolve().parent.parent
RELEASE_0_5 = "cb474036"
GRAPH = "https://purl.proteins.example/dump"
RAM_MIB_MIN = 256
# What a figure must not exceed, and what we aim for.
BOUNDS = {
    "named.night_cpu": (0.5, 0.3),
    "blank.night_cpu": (0.7, 0.4),
    "nights_rebuilt": (0, 0),
    "disks": (1.5, 1.25),
    "backup": (2.5, 1.3),
    "rebuild_cpu": (1.3, 1.1),
    "diff_rows": (2, 1.1),
}

Step = dict[str, Any]


def output(*command: str | Path, folder: Path | None = None) -> str:
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
    if done.returncode:
        sys.exit(f"{' '.join(map(str, command))}: {done.stderr}")
    return done.stdout


def built(commit: str | None = None) -> str:
    """The release build of a commit, or of the working tree."""
    source = ROOT / "target" / "baselines" / commit if commit else ROOT
    if commit and not (source / "Cargo.toml").exists():
        source.mkdir(parents=True, exist_ok=True)
        output("git", "archive", "-o", source / "source.tar", commit, folder=ROOT)
        output("tar", "xf", "source.tar", folder=source)
    build = ["cargo", "build", "--release", "--locked", "--bin", "tessera", "--target-dir", "target"]
    subprocess.run(build, cwd=source, check=True)
    return str(source / "target" / "release" / "tessera")


@dataclass
class Source:
    """Makes the files of a night, and its answers."""

    options: argparse.Namespace
    shape: str

    def generate(self, night: int, *more: str | Path) -> str:
        size = ["--triples", self.options.triples, "--seed", str(self.options.seed), "--night", str(night)]
        return output(self.options.generator, "generate", "--dump", self.shape, *size, *more)

    def difference(self, night: int) -> Step:
        return json.loads(self.generate(night, "--describe"))

    @contextmanager
    def files(self, night: int, patch: bool = False) -> Iterator[list[Path]]:
        order = ["--patch"] if patch else ["--shuffled"] if self.options.shuffled else []
        with tempfile.TemporaryDirectory(dir=self.options.folder) as folder:
            self.generate(night, "--into", folder, "--files", str(self.options.files), *order)
            yield sorted(Path(folder).iterdir())


class Job(Cluster):
    """A new cluster that takes one source."""

    def __init__(self, binary: str, source: Source, stack: ExitStack) -> None:
        super().__init__(binary, source.options, stack)
        self.source = source
        self.backups = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=source.options.folder)))
        self.wait_until_idle()

    def tessera(self, *arguments: str | Path) -> str:
        return output(self.binary, *arguments, "--url", ",".join(self.urls))

    def memory_bytes(self) -> int:
        """Of the nodes and the senders, without the pages of files."""
        pages = 0
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                fields = (process / "stat").read_text().rpartition(")")[2].split()
                if int(fields[3]) in self.nodes or int(fields[1]) == os.getpid():
                    _, resident, shared, *_ = map(int, (process / "statm").read_text().split())
                    pages += resident - shared
        return pages * os.sysconf("SC_PAGE_SIZE")

    @contextmanager
    def watching_memory(self) -> Iterator[list[int]]:
        seen, is_over = [self.memory_bytes()], threading.Event()

        def watch() -> None:
            while not is_over.wait(LOOK_SECONDS):
                seen.append(self.memory_bytes())

        threading.Thread(target=watch).start()
        try:
            yield seen
        finally:
            is_over.set()

    def measured(self, step: str, night: int, send: Callable[[], object], *run: str) -> Step:
        before, began = self.counters(), time.monotonic()
        with self.watching_memory() as memory:
            send()
            sent, report = self.counters(), json.loads(self.tessera("run", "--json", *run))
            seconds = time.monotonic() - began
        self.wait_until_idle()
        used = self.counters() - before
        figures = {
            "seconds": round(seconds, 2),
            "cpu_seconds": used["cpu_ms"] / 1e3,
            "ingest_cpu_seconds": (sent["cpu_ms"] - before["cpu_ms"]) / 1e3,
            "peak_mb": round(max(memory) / 1e6),
            "read_mb": round(used["read"] / 1e6, 1),
            "written_mb": round(used["written"] / 1e6, 1),
            "disk_mb": round(self.disk_bytes() / 1e6, 2),
            "rebuild": report["rebuild"],
        }
        expected = self.folder / "expected.jsonl"
        expected.write_text(self.source.generate(night, "--expect"))
        figures["answers"] = self.check(expected)
        if step in ("release", "patch") and night > 0:
            figures["diff_rows"] = self.diff_rows()
        print(json.dumps({"shape": self.source.shape, "step": step, "night": night} | figures), flush=True)
        return figures

    def load(self, step: str, night: int, patch: bool = False) -> Step:
        with self.source.files(night, patch) as files:
            return self.measured(step, night, lambda: self.tessera("ingest", "--graph", GRAPH, *files))

    def release(self, night: int) -> Step:
        with self.source.files(night) as files:
            sent = [joined(files)] if self.source.options.joined else files
            return self.measured("release", night, lambda: self.tessera("ingest", "--replace", "--graph", GRAPH, *sent))

    def rebuild(self, night: int) -> Step:
        return self.measured("rebuild", night, lambda: None, "--rebuild")

    def diff_rows(self) -> int:
        with subprocess.Popen([self.binary, "diff", "--url", self.urls[0]], stdout=subprocess.PIPE) as diff:
            rows = sum(line.startswith((b"A ", b"D ")) for line in diff.stdout or [])
        if diff.returncode:
            sys.exit(f"{self.binary} diff has failed")
        return rows

    def backup_bytes(self) -> int:
        self.tessera("backup", "--keep", "1", self.backups)
        return sum(file.stat().st_size for file in self.backups.rglob("*") if file.is_file())

    def fingerprint(self) -> str:
        return self.tessera("verify", "--fingerprint-only").strip()


def joined(files: list[Path]) -> Path:
    """Compressed streams may follow each other, and no two files have a blank node label in common."""
    whole = files[0].with_name("whole.nt.zst")
    with whole.open("wb") as out:
        for file in files:
            with file.open("rb") as part:
                shutil.copyfileobj(part, out)
    return whole


@contextmanager
def job(binary: str, source: Source) -> Iterator[Job]:
    with ExitStack() as stack:
        yield Job(binary, source, stack)


def plain_load(binary: str, source: Source) -> Step:
    with job(binary, source) as cluster:
        return cluster.load("unit", 0)


def as_patches(options: argparse.Namespace) -> list[Step]:
    """Both shapes are one graph, so the diffs of these nights are the true differences of both closures."""
    with job(options.binary, Source(options, "named")) as cluster:
        cluster.load("before patches", 0)
        return [cluster.load("patch", night, patch=True) for night in range(1, options.nights + 1)]


def series(source: Source, patches: list[Step]) -> dict[str, float]:
    options, last = source.options, source.options.nights
    units = [plain_load(options.baseline, source)]
    # A rebuild would leave its traces on the disks of the nights.
    with job(options.binary, source) as cluster:
        cluster.release(0)
        first_rebuild = cluster.rebuild(0)
    with job(options.binary, source) as cluster:
        first, first_backup = cluster.release(0), cluster.backup_bytes()
        nights = [cluster.release(night) for night in range(1, last + 1)]
        last_backup, fingerprint = cluster.backup_bytes(), cluster.fingerprint()
        last_rebuild, rebuilt = cluster.rebuild(last), cluster.fingerprint()
    units.append(plain_load(options.baseline, source))
    with job(options.binary, source) as cluster:
        cluster.load("fresh load", last)
        fresh = cluster.fingerprint()
    if not fingerprint == rebuilt == fresh:
        sys.exit(f"night {last} has the fingerprint {fingerprint}, its rebuild {rebuilt}, and a fresh load {fresh}")

    unit_cpu, unit_disk = (min(unit[name] for unit in units) for name in ("cpu_seconds", "disk_mb"))
    dearest = max(night["cpu_seconds"] for night in nights)
    return {
        "unit_cpu_seconds": unit_cpu,
        "unit_spread": max(unit["cpu_seconds"] for unit in units) / unit_cpu,
        "first_release_cpu": first["cpu_seconds"] / unit_cpu,
        "night_cpu": dearest / unit_cpu,
        "night_ns_a_triple": 1e9 * dearest / source.difference(last)["triples"],
        "night_seconds": max(night["seconds"] for night in nights),
        "night_peak_mb": max(night["peak_mb"] for night in nights),
        "patch_cpu": max(patch["cpu_seconds"] for patch in patches) / unit_cpu,
        "nights_rebuilt": sum(night["rebuild"] for night in nights),
        "disks": nights[-1]["disk_mb"] / unit_disk,
        "patch_disks": patches[-1]["disk_mb"] / unit_disk,
        "backup": last_backup / first_backup,
        "rebuild_cpu": last_rebuild["cpu_seconds"] / first_rebuild["cpu_seconds"],
        "diff_rows": max(night["diff_rows"] / patch["diff_rows"] for night, patch in zip(nights, patches, strict=True)),
        "fingerprints_equal": fingerprint == fresh,
    }


def verdict(bounds: tuple[float, float] | None, value: float) -> str:
    if not bounds:
        return ""
    must, aim = bounds
    return f" (must {must}, aim {aim}: {'MISSED' if value > must else 'met' if value > aim else 'aim met'})"


def parsed_options(about: str | None = __doc__, nights: int = 10) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=about, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", help="the one to measure (default: a release build of this tree)")
    parser.add_argument("--baseline", help="the one that gives the unit (default: a build of release 0.5, from git)")
    parser.add_argument("--generator", help="one that has `generate --dump` (default: --binary)")
    parser.add_argument("--joined", action="store_true", help="send each release as one file, as 0.5 needs it")
    parser.add_argument("--shapes", nargs="+", choices=["named", "blank"], default=["named", "blank"])
    parser.add_argument("--shuffled", action="store_true", help="scatter the triples of each structure in its file")
    parser.add_argument("--triples", default="20M", help="of the first dump (default: 20M)")
    parser.add_argument("--folder", type=Path, default=ROOT / "target", help="for the nodes' data and the dumps")
    for name, default, meaning in [
        ("nights", nights, "after the first dump"),
        ("files", 16, "of each dump"),
        ("seed", 0, "of the graph"),
        ("nodes", 4, "how many"),
        ("workers", 2, "of each node"),
        ("ram-mib", 4096, "of each node's machine; its --memory is three quarters of that"),
        ("bytes-a-triple", 0, "instead, hold the nodes and their page cache to this, such as 17; it needs root"),
        ("disk-mb", 0, "limit each node to reading, and to writing, so many MB a second"),
        ("disk-iops", 0, "the same for requests"),
        ("port", 21000, "of the first node"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{meaning} (default: {default})")
    options = parser.parse_args()
    if options.nights < 1:
        parser.error("--nights must be at least 1")
    options.binary, options.baseline = options.binary or built(), options.baseline or built(RELEASE_0_5)
    options.generator = options.generator or options.binary
    options.rules, options.limit_cache = "owl-horst", options.bytes_a_triple > 0
    if options.limit_cache:
        triples = Source(options, "named").difference(0)["triples"]
        options.ram_mib = triples * options.bytes_a_triple // options.nodes >> 20
        if options.ram_mib < RAM_MIB_MIN:
            parser.error(f"that is {options.ram_mib} MiB a node, and a node needs {RAM_MIB_MIN}: give more --triples")
    return options


def main() -> None:
    options = parsed_options()
    options.folder.mkdir(parents=True, exist_ok=True)
    # Real nights are a day apart, so the version that a check has named would be long gone by the next.
    os.environ["TESSERA_KEEP_NAMED"] = "1s"
    patches = as_patches(options)
    figures = {shape: series(Source(options, shape), patches) for shape in options.shapes}
    for shape, values in figures.items():
        for name, value in values.items():
            bounds = BOUNDS.get(f"{shape}.{name}") or BOUNDS.get(name)
            print(f"figure {shape}.{name} {round(value, 3):g}{verdict(bounds, value)}")


if __name__ == "__main__":
    main()
