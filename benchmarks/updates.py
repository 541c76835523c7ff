"""Times small updates until a query sees them, on a cluster that it starts here.

Each client adds a typed record and deletes it again, in turn, and asks after each update whether the record has its inferred
superclass. With one client this gives an update's latency and its CPU; with many, the updates made visible each second.
Binaries take turns, and each measurement prints one line of JSON.
"""

import argparse
import asyncio
import json
import random
import sys
import time
import uuid
from contextlib import ExitStack
from pathlib import Path

from first_byte import Cluster

CLASSES = 20
SCHEMA = "".join(
    f"<x:class-{number}> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:Record> .\n" for number in range(CLASSES)
)
IDLE_SECONDS = 3


class Curator:
    """A client with one connection."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    async def post(self, kind: str, text: str) -> bytes:
        head = f"POST /sparql HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/sparql-{kind}\r\n"
        head += f"Accept: application/sparql-results+json\r\nContent-Length: {len(text)}\r\n\r\n"
        self.writer.write((head + text).encode())
        answer = (await self.reader.readuntil(b"\r\n\r\n")).lower()
        if b"content-length:" in answer:
            body = await self.reader.readexactly(int(answer.split(b"content-length:")[1].split()[0]))
        else:
            body = await self.reader.readuntil(b"\r\n0\r\n\r\n")
        if answer.split()[1] != b"200":
            sys.exit(f"{text}: {answer!r} {body!r}")
        return body

    async def curate(self, until: float, options: argparse.Namespace) -> list[float]:
        """The seconds that each update took, an addition's first."""
        seconds = list[float]()
        while time.monotonic() < until:
            record = f"<urn:uuid:{uuid.uuid4()}>"
            # A few classes are far busier than the rest.
            triple = f"{record} a <x:class-{int(random.paretovariate(1)) % CLASSES}>"
            for verb, expected in [("INSERT", b"true"), ("DELETE", b"false")]:
                started = time.monotonic()
                await self.post("update", f"{verb} DATA {{ {triple} }}")
                seconds.append(time.monotonic() - started)
                if expected not in await self.post("query", f"ASK {{ {record} a <x:Record> }}"):
                    sys.exit(f"{verb} of {triple} was answered, but is not visible")
                await asyncio.sleep(options.pause)
        self.writer.close()
        return seconds


async def load(urls: list[str], clients: int, seconds: float, options: argparse.Namespace) -> list[list[float]]:
    ports = [int(url.rpartition(":")[2]) for url in urls]
    connections = [await asyncio.open_connection("127.0.0.1", ports[-1 - it % len(ports)]) for it in range(clients)]
    until = time.monotonic() + seconds
    return await asyncio.gather(*(Curator(*connection).curate(until, options) for connection in connections))


def measure(cluster: Cluster, clients: int, options: argparse.Namespace) -> dict[str, float]:
    """The CPU of an update includes what follows it, such as its report, but not what idle nodes use."""
    asyncio.run(load(cluster.urls, 1, 0.1, options))
    time.sleep(IDLE_SECONDS)
    before = cluster.counters()["cpu_ms"]
    time.sleep(IDLE_SECONDS)
    idle, began = cluster.counters()["cpu_ms"], time.monotonic()
    each = asyncio.run(load(cluster.urls, clients, options.seconds, options))
    took, updates = time.monotonic() - began, sum(map(len, each))
    time.sleep(IDLE_SECONDS)
    idle_ms = (idle - before) / IDLE_SECONDS
    cpu_ms = cluster.counters()["cpu_ms"] - idle - idle_ms * (time.monotonic() - began)
    figures = {"updates": updates, "per_second": updates / took, "cpu_ms": cpu_ms / updates, "idle_cpu_ms": idle_ms}
    for first, kind in enumerate(["insert", "delete"]):
        seconds = sorted(it for its in each for it in its[first::2])
        for name, part in [("median", 0.5), ("p99", 0.99)]:
            figures[f"{kind}_{name}_ms"] = 1000 * seconds[int(part * len(seconds))]
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("graph", nargs="*", type=Path, help="files to load first")
    parser.add_argument("--binary", action="append", required=True)
    parser.add_argument("--clients", type=int, action="append", help="may be repeated (default: 1 and 400)")
    parser.add_argument("--seconds", type=float, default=10, help="of each measurement")
    parser.add_argument("--pause", type=float, default=0, help="seconds between a client's updates")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--workers", type=int, default=1, help="of each node")
    parser.add_argument("--ram-mib", type=int, default=4096, help="of each node's machine")
    parser.add_argument("--repeats", type=int, default=1, help="turns of each binary")
    parser.add_argument("--port", type=int, default=21000, help="of the first node")
    parser.add_argument("--folder", default="target", help="where the nodes keep their data")
    parser.add_argument("--rules", default="owl-horst")
    parser.set_defaults(limit_cache=False, disk_mb=0, disk_iops=0)
    options = parser.parse_args()
    for binary in options.binary * options.repeats:
        with ExitStack() as stack:
            cluster = Cluster(binary, options, stack)
            (cluster.folder / "schema.nt").write_text(SCHEMA)
            cluster.publish([cluster.folder / "schema.nt", *options.graph])
            for clients in options.clients or [1, 400]:
                figures = {name: round(it, 1) for name, it in measure(cluster, clients, options).items()}
                print(json.dumps({"binary": binary, "clients": clients} | figures), flush=True)


if __name__ == "__main__":
    main()
