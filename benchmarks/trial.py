"""The whole nightly job on separate machines: a generated base, and then real nights under small queries.

Start it on every machine with the same options, apart from --index. It starts that machine's node, and sends that
machine's part of each night from files that it has generated beforehand. Every fifth night also changes the ontology or
merges two giant cliques. With --dump every night is the whole of another graph instead.
The first machine times each step from its first byte, and checks the answers.

Each machine prints a line of JSON for each step, and writes what it uses, twice a second, to `usage.jsonl` in --logs.
`benchmarks.timeline` makes tables of all the machines' logs.
"""

import argparse
import json
import os
import shlex
import shutil
import socket
import struct
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack, suppress
from itertools import count, cycle
from pathlib import Path

FILE_TRIPLES = 50_000_000
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
SOURCE = "https://purl.proteins.example/dump"
LOG_FILTER = "info,openraft=off,tessera::audit=off,tessera::rounds=debug"
SAMPLE_SECONDS, POLL_SECONDS, LOAD_SECONDS = 0.5, 0.1, 60
# A machine is idle once it has been busy, or waiting for its disk, for less than this share of that long.
IDLE_SHARE, IDLE_SECONDS = 0.3, 3


class Barrier:
    """Lets the machines wait for each other."""

    def __init__(self, hosts: list[str], index: int, port: int) -> None:
        self.is_first, self.links = index == 0, list[socket.socket]()
        if self.is_first:
            with socket.create_server(("", port), backlog=len(hosts)) as server:
                self.links = [server.accept()[0] for _ in hosts[1:]]
        while not self.is_first and not self.links:
            time.sleep(1)
            with suppress(ConnectionRefusedError):
                self.links = [socket.create_connection((hosts[0], port))]

    def wait(self) -> None:
        for sends in (not self.is_first, self.is_first):
            for link in self.links:
                if not (link.send(b".") if sends else link.recv(1)):
                    raise ConnectionError("another machine has left the trial")

    def add_up(self, numbers: list[int]) -> list[int]:
        """The first machine gets the sums of all machines' numbers. The others must then wait."""
        form = struct.Struct(f"{len(numbers)}Q")
        for link in self.links:
            if self.is_first:
                more = form.unpack(link.recv(form.size, socket.MSG_WAITALL))
                numbers = [one + other for one, other in zip(numbers, more, strict=True)]
            else:
                link.sendall(form.pack(*numbers))
        return numbers


def usage(folder: Path) -> Counter[str]:
    """What this machine has used since it started. Times are in hundredths of a second."""
    user, nice, system, idle, waiting, hard, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    pages = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return Counter(
        sent_kib=max(int(link[9]) for link in links if link[0] != "lo:") >> 10,
        user=user + nice,
        system=system + hard + soft,
        waiting=waiting,
        idle=idle,
        stolen=stolen,
        read_mib=int(pages["pgpgin"]) >> 10,
        written_mib=int(pages["pgpgout"]) >> 10,
        disk_mib=shutil.disk_usage(folder).used >> 20,
    )


def usage_by_process(node: int) -> Counter[str]:
    """The CPU of the node, of its reasoning processes and of this machine's clients, in hundredths of a second.

    Also the memory of the first two, without mapped files.
    """
    used, callers = Counter[str](), {node: "reasoner", os.getpid(): "clients"}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            fields = path.read_text().rpartition(")")[2].split()
            process, parent = int(path.parent.name), int(fields[1])
            own, of_ended_children = int(fields[11]) + int(fields[12]), int(fields[13]) + int(fields[14])
            if process in callers:
                used[callers[process]] += of_ended_children
            if process == node:
                used["node"] += own
            elif parent in callers:
                used[callers[parent]] += own
            if node in (process, parent):
                resident, shared = map(int, path.with_name("statm").read_text().split()[1:3])
                used["node_mib" if process == node else "reasoner_mib"] += (resident - shared) * PAGE_BYTES >> 20
    return used


class Machine:
    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.options, self.ended = options, threading.Event()
        self.addresses = [f"{host}:{options.port}" for host in options.hosts]
        # Its own node comes first. The others stand in once that is lost, or busier than they are.
        self.urls = ",".join((self.addresses * 2)[options.index : options.index + min(8, len(self.addresses))])
        self.part = f"{options.index}/{len(self.addresses)}"
        self.size = ["--triples", str(options.triples), "--seed", str(options.seed)]
        self.graph = [*self.size, "--real-nights"]
        hard_nights = range(options.hard_every, options.nights + 1, options.hard_every)
        for night, kind in zip(hard_nights, cycle(["ontology", "merge"])):
            self.graph += ["--hard", f"{night}:{kind}"]
        if options.dump:
            self.graph = [*self.size, "--dump", options.dump]
        self.files: Path = options.files or options.folder
        for folder in (options.folder, self.files):
            folder.mkdir(parents=True, exist_ok=True)
        stack.callback(self.ended.set)
        command = [options.binary, "node", "--data", options.folder / "node", "--listen", f"0.0.0.0:{options.port}"]
        command += ["--advertise", self.addresses[options.index], "--machine", options.hosts[options.index]]
        log = stack.enter_context((options.logs / "node.log").open("a"))
        command += ["--seeds", ",".join(self.addresses[:3]), "--log-json", "--log", LOG_FILTER]
        self.node = subprocess.Popen(command, stdout=log, stderr=log)
        threading.Thread(target=self.sample).start()
        stack.enter_context(self.node)
        stack.callback(self.node.terminate)
        self.barrier = Barrier(options.hosts, options.index, options.port + 10)

    def sample(self) -> None:
        with (self.options.logs / "usage.jsonl").open("a") as log:
            while not self.ended.wait(SAMPLE_SECONDS):
                used = {**usage(self.options.folder), **usage_by_process(self.node.pid)}
                print(json.dumps({"time": round(time.time(), 2), **used}), file=log, flush=True)

    def say(self, **figures: object) -> None:
        print(json.dumps(figures), flush=True)
        with (self.options.logs / "steps.jsonl").open("a") as log:
            print(json.dumps(figures), file=log)

    def client(self, *arguments: str) -> str:
        return subprocess.check_output([self.options.binary, *arguments, "--url", self.urls], text=True)

    def own_part(self, night: int, *arguments: str) -> str:
        command = [self.options.binary, "generate", *self.graph, "--night", str(night), "--part", self.part]
        return subprocess.check_output([*command, *arguments], text=True)

    def generate(self, night: int) -> list[Path]:
        machines, files = len(self.addresses), []
        pieces = 1 if night and not self.options.dump else -(-self.options.triples // machines // FILE_TRIPLES)
        if self.options.dump:
            self.own_part(night, "--into", str(self.files), "--files", str(machines * pieces))
            return sorted(self.files.glob(f"night-{night}-*"))
        for part in range(self.options.index * pieces, (self.options.index + 1) * pieces):
            command = [self.options.binary, "generate", *self.graph, "--night", str(night)]
            command += ["--part", f"{part}/{machines * pieces}"]
            for ending, more in [("nt", []), ("rdfp", ["--patch"])] if night else [("nt", [])]:
                files.append(self.files / f"{night}-{part}.{ending}.zst")
                with files[-1].open("wb") as file:
                    pipeline = f"{shlex.join(command + more)} | zstd -1"
                    subprocess.run(["bash", "-o", "pipefail", "-c", pipeline], stdout=file, check=True)
        return files

    def send(self, night: int, files: list[Path]) -> None:
        if self.options.dump:
            release = ["--replace", "--graph", SOURCE, "--release", f"night-{night}", "--part", self.part]
            # A release's files are spread over the nodes that are named, and this machine's are to stay here.
            own = self.addresses[self.options.index] if self.node.poll() is None else self.urls
            subprocess.run([self.options.binary, "ingest", *release, *files, "--url", own], check=True)
        else:
            # A night adds a few of the triples that it deletes, so the closure depends on which is saved last.
            for ending in (".nt.zst", ".rdfp.zst"):
                for file in files:
                    if file.name.endswith(ending):
                        self.client("ingest", str(file))
                if ending == ".nt.zst" and night:
                    self.barrier.wait()
        for file in files:
            file.unlink()

    def version(self) -> int:
        token = os.environ.get("TESSERA_TOKEN")
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        request = urllib.request.Request(f"http://{self.addresses[0]}/versions/latest", headers=headers)
        with urllib.request.urlopen(request) as response:
            return int(json.load(response)["version"])

    def publish(self, step: str, began: float, *arguments: str) -> None:
        saved, version = time.time(), self.version()
        command = [self.options.binary, "run", "--json", *arguments, "--url", self.urls]
        with (self.options.logs / f"run-{step}.json").open("w") as log, subprocess.Popen(command, stdout=log) as run:
            # The command goes on until the run's report is whole.
            while run.poll() is None:
                time.sleep(POLL_SECONDS)
                with suppress(OSError):
                    if self.version() > version:
                        break
            seconds = time.time() - began
        if run.returncode:
            raise subprocess.CalledProcessError(run.returncode, command)
        self.say(step=step, began=round(began, 1), seconds=round(seconds, 1), ingest_seconds=round(saved - began, 1))

    def check(self, night: int) -> None:
        nights = ["--from-night", str(night), "--nights", str(night)]
        step = json.loads(self.client("bench", *self.graph, *nights, "--ingested", "--json"))["steps"][0]
        self.say(
            step=str(night), **{name: step[name] for name in ("answers_checked", "check_seconds", "closure_triples")}
        )

    def check_dump(self, night: int) -> None:
        expected = [json.loads(line) for line in self.own_part(night, "--expect").splitlines()]
        answers, began = self.barrier.add_up([it["answer"] for it in expected]), time.time()
        if self.barrier.is_first:
            ask = ["query", "--format", "csv", "--timeout", "600"]
            found = [int(self.client(*ask, it["query"]).split()[1]) for it in expected]
            wrong = [it["name"] for it, one, other in zip(expected, found, answers, strict=True) if one != other]
            self.say(step=str(night), answers_checked=len(found), wrong=wrong, check_seconds=round(time.time() - began))
            if wrong:
                raise ValueError("some answers are wrong")
        self.barrier.wait()

    def ask_small_queries(self) -> None:
        """Each machine asks its share, so that no node lacks more of its core than the others."""
        machines = len(self.addresses)
        rate = -(-self.options.rate // machines)
        command = [self.options.binary, "query-load", *self.size, "--rate", str(rate), "--connections", str(2 * rate)]
        command += ["--dump"] if self.options.dump else ["--heavy", "0", "--exports", "0"]
        command += ["--nights", str(self.options.nights), "--seconds", str(LOAD_SECONDS)]
        command += ["--url", self.urls]
        with (self.options.logs / "queries.log").open("a") as log:
            for first in count(self.options.index * rate * LOAD_SECONDS, machines * rate * LOAD_SECONDS):
                if self.ended.is_set():
                    return
                print(f"from {time.time():.0f}", file=log, flush=True)
                subprocess.run([*command, "--first", str(first)], stdout=log, stderr=log, check=False)

    def rest(self) -> None:
        for _ in range(self.options.rest // IDLE_SECONDS):
            before = usage(self.options.folder)
            time.sleep(IDLE_SECONDS)
            used = usage(self.options.folder) - before
            busy = used["user"] + used["system"] + used["waiting"]
            if busy < IDLE_SHARE * (busy + used["idle"]):
                return

    def say_disks(self, step: str) -> None:
        sizes = subprocess.run(["du", "-sm", self.options.folder / "node"], capture_output=True, check=False).stdout
        [total] = self.barrier.add_up([int(sizes.split()[0])])
        if self.barrier.is_first:
            self.say(step=step, all_disks_mib=total)
        self.barrier.wait()

    def purge(self, step: str) -> None:
        began = time.time()
        if self.barrier.is_first:
            self.client("admin", "purge")
            self.say(step=step, began=round(began, 1), seconds=round(time.time() - began, 1))
        self.barrier.wait()
        self.rest()
        self.say_disks(step)

    def night(self, night: int) -> None:
        began = time.time()
        files = self.generate(night)
        generate_seconds = round(time.time() - began, 1)
        os.sync()
        if night == self.options.cold:
            Path("/proc/sys/vm/drop_caches").write_text("3")
        self.barrier.wait()
        began, before = time.time(), usage(self.options.folder)
        self.send(night, files)
        sent = time.time()
        self.barrier.wait()
        if self.barrier.is_first:
            self.publish(str(night), began)
        elif night == self.options.lose and self.options.index == len(self.addresses) - 1:
            time.sleep(self.options.lose_after)
            self.node.kill()
        self.barrier.wait()
        self.rest()
        self.say(step=str(night), generate_seconds=generate_seconds, first_byte=began, sent=sent, rested=time.time())
        self.barrier.wait()
        self.say(step=str(night), until_idle_seconds=round(time.time() - began), **usage(self.options.folder) - before)
        self.say_disks(str(night))
        if self.options.purge_every and night and night % self.options.purge_every == 0:
            self.purge(f"purge {night}")
        if night % self.options.check_every == 0 or night == self.options.nights:
            if self.options.dump:
                self.check_dump(night)
            elif self.barrier.is_first:
                self.check(night)

    def compare_with_rebuild(self, before: str) -> None:
        self.publish("rebuild", time.time(), "--rebuild")
        after = self.client("verify", "--fingerprint-only")
        self.say(step="rebuild", before=before, after=after)
        if before != after:
            raise ValueError("the rebuild has another fingerprint")

    def trial(self) -> None:
        if self.options.from_night == 0:
            if self.barrier.is_first:
                self.client("init", "--nodes", str(len(self.addresses)))
            self.night(self.options.base)
        nights = range(max(self.options.base + 1, self.options.from_night), self.options.nights + 1)
        queries = threading.Thread(target=self.ask_small_queries if nights else None)
        queries.start()
        for night in nights:
            self.night(night)
        self.ended.set()
        queries.join()
        if self.barrier.is_first:
            fingerprint = self.client("verify", "--fingerprint-only")
            self.say(step=str(self.options.nights), fingerprint=fingerprint)
            if self.options.rebuild:
                self.compare_with_rebuild(fingerprint)
        self.barrier.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("hosts", nargs="+", help="all the machines")
    parser.add_argument("--index", type=int, required=True, help="which of them this is, from 0")
    parser.add_argument("--binary", required=True)
    parser.add_argument("--triples", type=int, required=True, help="of the whole base")
    parser.add_argument("--folder", type=Path, required=True, help="for the node's data")
    parser.add_argument("--files", type=Path, help="for the generated files (default: --folder)")
    parser.add_argument("--logs", type=Path, required=True)
    parser.add_argument("--dump", choices=["named", "blank"], help="send whole dumps of this shape")
    parser.add_argument("--cold", type=int, metavar="NIGHT", help="drop the page cache before it, which needs root")
    parser.add_argument("--lose", type=int, metavar="NIGHT", help="kill the last machine's node in its run, for good")
    parser.add_argument("--rebuild", action="store_true", help="compare the last fingerprint with a rebuild's")
    for name, default, meaning in [
        ("nights", 30, "the last night"),
        ("base", 0, "the dump to load first; the last night's gives the fingerprint of a fresh load"),
        ("from-night", 0, "go on with data that has all the nights before this one"),
        ("seed", 0, "of the graph"),
        ("rate", 200, "small queries a second"),
        ("hard-every", 5, "nights"),
        ("check-every", 5, "nights"),
        ("purge-every", 0, "nights, or 0 for never"),
        ("lose-after", 5, "seconds of that run"),
        ("rest", 600, "the most seconds to wait for the machines to be idle"),
        ("port", 7400, "of each node"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{meaning} (default: {default})")
    with ExitStack() as stack:
        Machine(parser.parse_args(), stack).trial()


if __name__ == "__main__":
    main()
