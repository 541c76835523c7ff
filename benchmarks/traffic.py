"""Steady look-ups and updates whose answers are checked, for `failures.py`.

Each request has its moment, and its wait counts from then, so a stall shows in every request that it holds up.
A client turns to the next node if it has no connection or loses it, and takes any answer as final.
"""

import asyncio
import multiprocessing
import random
import time
import uuid
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from typing import NamedTuple

from faults.crowd import Answer, Request, ask, crowd

from .crowd import THINGS, draw_thing

TRIPLES = "<x:Sub> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:Super> .\n" + "".join(
    f'<x:{thing}> <x:label> "thing {thing}" .\n' for thing in range(THINGS)
)
PROCESSES, OPEN_REQUESTS_MAX, WAITING_CLIENTS = 8, 1250, 15
LAST_ANSWERS_SECONDS = 20
NO_ANSWER, NOT_SENT = 0, -1


class Sample(NamedTuple):
    """A `read`, a `save`, or an `update` that waits until it is visible. The last two add their `record`."""

    kind: str
    due: float
    answer: Answer
    record: str = ""

    @property
    def seconds(self) -> float:
        return self.answer.at - self.due

    @property
    def is_good(self) -> bool:
        return 200 <= self.answer.status < 300


def draw_look_up() -> Request:
    thing = draw_thing()
    return Request("query", f"SELECT ?l {{ <x:{thing}> <x:label> ?l }}", f"l\r\nthing {thing}\r\n".encode())


def insertion(record: str, path: str = "/sparql") -> Request:
    return Request("update", f"INSERT DATA {{ {record} a <x:Sub> }}", path=path)


class Clients:
    """Those of one process, which ends its traffic once the file `stop` exists."""

    def __init__(self, nodes: list[str], stop: Path) -> None:
        self.nodes, self.stop, self.samples = nodes, stop, list[Sample]()
        self.idle = defaultdict[str, list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]](list)

    async def send(self, request: Request) -> Answer:
        for node in random.sample(self.nodes, len(self.nodes)):
            host, _, port = node.rpartition(":")
            try:
                link = self.idle[node].pop() if self.idle[node] else await asyncio.open_connection(host, int(port))
                answer = await ask(*link, node, "", request)
            except (OSError, EOFError):
                self.idle[node].clear()
            except asyncio.CancelledError:
                break
            else:
                self.idle[node].append(link)
                return answer
        return Answer(time.monotonic(), NO_ANSWER, False, b"")

    async def read(self, due: float) -> None:
        self.samples.append(Sample("read", due, await self.send(draw_look_up())))

    async def save(self, due: float) -> None:
        record = f"<urn:uuid:{uuid.uuid4()}>"
        self.samples.append(Sample("save", due, await self.send(insertion(record, "/sparql?wait=false")), record))

    async def update(self, due: float) -> None:
        """What follows from it must then be there, on any node."""
        record = f"<urn:uuid:{uuid.uuid4()}>"
        self.samples.append(Sample("update", due, answer := await self.send(insertion(record)), record))
        if answer.status == 200:
            query = f"SELECT (COUNT(*) AS ?n) {{ {record} a <x:Super> }}"
            self.samples.append(Sample("read", answer.at, await self.send(Request("query", query, b"n\r\n1\r\n"))))

    async def keep_up(self, kind: str, rate: float) -> None:
        act: Callable[[float], Awaitable[None]] = getattr(self, kind)
        pending = set[asyncio.Future[None]]()
        for due in count(time.monotonic() + random.random() / rate, 1 / rate):
            if (early := due - time.monotonic()) > 0:
                await asyncio.sleep(early)
            if self.stop.exists():
                break
            if len(pending) < OPEN_REQUESTS_MAX:
                pending.add(task := asyncio.ensure_future(act(due)))
                task.add_done_callback(pending.discard)
            else:
                self.samples.append(Sample(kind, due, Answer(due, NOT_SENT, False, b"")))
                await asyncio.sleep(0)
        if pending:
            await asyncio.wait(pending, timeout=LAST_ANSWERS_SECONDS)

    def run(self, rates: dict[str, float]) -> list[Sample]:
        async def all_kinds() -> None:
            await asyncio.gather(*(self.keep_up(kind, rate) for kind, rate in rates.items() if rate))

        asyncio.run(all_kinds())
        return self.samples


def processes() -> ProcessPoolExecutor:
    return ProcessPoolExecutor(PROCESSES, multiprocessing.get_context("spawn"))


@contextmanager
def steady(nodes: list[str], folder: Path, **rates: float) -> Iterator[list[Sample]]:
    """Sends so many requests of each kind a second. The list is filled at the end."""
    stop, samples = folder / f"stop-{uuid.uuid4()}", list[Sample]()
    shares = {kind: rate / PROCESSES for kind, rate in rates.items()}
    with processes() as pool:
        parts = [pool.submit(Clients(nodes, stop).run, shares) for _ in range(PROCESSES)]
        try:
            yield samples
        finally:
            stop.touch()
        samples += [sample for part in parts for sample in part.result()]


def answered_in_turn(nodes: list[str], seconds: float) -> float:
    with crowd(nodes, WAITING_CLIENTS, draw_look_up) as answers:
        time.sleep(1)
        began = time.monotonic()
        time.sleep(seconds)
    if any(answer.is_wrong for answer in answers):
        raise ValueError("a look-up got a wrong answer")
    return sum(answer.status == 200 and began <= answer.at < began + seconds for answer in answers) / seconds


def capacity(nodes: list[str], seconds: float = 2) -> float:
    """The look-ups a second that the nodes answer to clients that wait for each answer."""
    with processes() as pool:
        return sum(pool.map(answered_in_turn, [nodes] * PROCESSES, [seconds] * PROCESSES))
