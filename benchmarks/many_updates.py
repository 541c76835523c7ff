"""Gives a cluster on this machine a long history of small updates. Nodes join before the last of them. Then it restarts
the cluster, backs up, and restores into a new one, checking the closure against the reference reasoner after each step."""

import argparse
import asyncio
import hashlib
import json
import os
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

CURATORS = 50
RDF_TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>"
SCHEMA = "".join(
    f"<x:class-{n}> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:class-{n // 2}> .\n" for n in range(1, 4)
)


def change(curator, step):
    """The lines that an update deletes and inserts. A curator drafts a record, and then corrects it."""
    record = f"<x:record-{curator}-{step // 2}>"
    draft = f'{record} <x:state> "draft" .\n'
    if step % 2 == 0:
        return "", f"{draft}{record} {RDF_TYPE} <x:class-{step // 2 % 4}> .\n"
    return draft, f'{record} <x:state> "reviewed" .\n'


def asserted(steps):
    lines = set(SCHEMA.splitlines(True))
    for curator in range(CURATORS):
        for step in range(steps):
            deleted, inserted = change(curator, step)
            lines.discard(deleted)
            lines.update(inserted.splitlines(True))
    return "".join(lines)


async def curate(port, curator, steps):
    """Sends each update until it is saved. Its id is as long as those that a node makes up."""
    connection = None
    for step in steps:
        body = "DELETE DATA { GRAPH <x:site> { %s } }; INSERT DATA { GRAPH <x:site> { %s } }" % change(curator, step)
        batch = "update-" + hashlib.sha256(body.encode()).hexdigest()[:32]
        request = (
            f"POST /sparql?wait=false HTTP/1.1\r\nHost: localhost\r\nTessera-Batch: {batch}\r\n"
            f"Content-Type: application/sparql-update\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        )
        while True:
            try:
                reader, writer = connection = connection or await asyncio.open_connection("127.0.0.1", port)
                writer.write(request.encode())
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                answer = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
                if head.split()[1] == b"202":
                    break
                assert head.split()[1] == b"503", answer
            except (ConnectionError, asyncio.IncompleteReadError):
                connection = None
            await asyncio.sleep(1)


class Cluster:
    def __init__(self, options, name, nodes):
        self.options, self.folder, self.processes = options, options.folder / name, []
        self.folder.mkdir(parents=True)
        self.start(nodes)
        self.tessera("init", "--nodes", nodes, "--rules", "rdfs")

    def ports(self):
        return [self.options.port + 10 * node for node in range(len(self.processes))]

    def start(self, nodes):
        for node in range(len(self.processes), nodes):
            command = [self.options.binary, "node", "--stop-with-stdin", "--data", self.folder / f"node-{node}"]
            command += ["--listen", f"127.0.0.1:{self.options.port + 10 * node}", f"--machine=machine-{node}"]
            command += ["--seeds", f"127.0.0.1:{self.options.port}", "--workers=1", "--memory", self.options.memory]
            command += ["--log", "warn,tessera_consensus=info,openraft=off"]
            with open(self.folder / f"node-{node}.log", "a") as log:
                self.processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log))

    def kill(self):
        while self.processes:
            self.processes[-1].kill()
            self.processes.pop().wait()

    def tessera(self, *arguments):
        urls = ",".join(f"http://127.0.0.1:{port}" for port in self.ports())
        command = [self.options.binary, *map(str, arguments)]
        environment = os.environ | {"TESSERA_URL": urls}
        return subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE).stdout

    def get(self, port, path, pause=1):
        while True:
            assert all(process.poll() is None for process in self.processes), f"a node has ended: see {self.folder}"
            try:
                return urllib.request.urlopen(f"http://127.0.0.1:{port}{path}").read()
            except OSError:
                time.sleep(pause)

    def status(self):
        """Once every node is ready."""
        for port in self.ports():
            self.get(port, "/readyz")
        return json.loads(self.get(self.options.port, "/status"))

    def peak_mib(self):
        statuses = [Path(f"/proc/{process.pid}/status").read_text() for process in self.processes]
        return [int(status.split("VmHWM:")[1].split()[0]) >> 10 for status in statuses]


def mib(files):
    return round(sum(file.stat().st_size for file in files) / 2**20, 1)


def main(options):
    steps, began = options.updates // CURATORS, time.monotonic()

    def report(step, cluster, **figures):
        status = cluster.status()
        figures |= {key: status[key] for key in ["batches", "version", "triples"]}
        seconds = round(time.monotonic() - began)
        print(json.dumps({"step": step, "at_second": seconds, **figures, "peak_mib": cluster.peak_mib()}), flush=True)

    def check(step, cluster, **figures):
        assert cluster.status()["batches"] == steps * CURATORS + 1, f"{step}: batches are missing"
        assert sorted(cluster.tessera("export").splitlines()) == closure, f"{step}: the closure is wrong"
        report(step, cluster, closure="right", **figures)

    async def load(cluster, steps):
        ports = cluster.ports()
        await asyncio.gather(*(curate(ports[n % len(ports)], n, steps) for n in range(CURATORS)))

    reference = [options.binary, "reference", "--rules", "rdfs", "-", "--unframed"]
    closure = subprocess.run(reference, input=asserted(steps).encode(), stdout=subprocess.PIPE, check=True).stdout
    closure = sorted(closure.splitlines())

    old = Cluster(options, "old", options.nodes)
    (options.folder / "schema.nt").write_text(SCHEMA)
    old.tessera("ingest", options.folder / "schema.nt")
    between_runs = max(1, options.run_every // CURATORS)
    for first in range(0, steps, between_runs):
        while first + between_runs >= steps and len(old.processes) < options.nodes + options.joining:
            old.start(len(old.processes) + 1)
            while old.status()["under_replicated"]:
                time.sleep(5)
            report("joined", old)
        asyncio.run(load(old, range(first, min(first + between_runs, steps))))
        old.tessera("run")
        report("updates", old)
    check("loaded", old, history_mib=mib([old.folder / "node-0/history"]))

    old.kill()
    old.start(options.nodes + options.joining)
    old.status()
    # The newest log is now one snapshot of the catalog.
    log = max(old.folder.glob("node-0/catalog/*.seat"), key=lambda file: file.stat().st_mtime)
    check("restarted", old, catalog_mib=mib([log]))

    backup = options.folder / "backup"
    old.tessera("backup", backup)
    report("backed up", old, manifest_mib=mib(backup.glob("manifests/*")), chunks_mib=mib(backup.glob("chunks/*")))
    last_seen = old.status()["version"]
    old.kill()
    for node in old.folder.glob("node-*/"):
        if node.is_dir():
            shutil.rmtree(node)

    new = Cluster(options, "new", options.restore_nodes)
    new.tessera("restore", backup, "--last-seen", last_seen)
    check("restored", new)
    new.kill()
    shutil.rmtree(options.folder)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--folder", type=Path, required=True, help="a new one, which is deleted if all goes well")
    parser.add_argument("--updates", type=int, default=1_000_000)
    parser.add_argument("--run-every", type=int, default=50_000, help="updates between two runs")
    parser.add_argument("--nodes", type=int, default=3, help="at first")
    parser.add_argument("--joining", type=int, default=1)
    parser.add_argument("--restore-nodes", type=int, default=3)
    parser.add_argument("--memory", default="12GiB", help="of each node")
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()
    options.folder.mkdir(parents=True)
    main(options)
