"""Many clients, each of which sends one request after another on a connection that it keeps."""

import asyncio
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

PATIENCE_SECONDS, RETRY_AFTER_SECONDS = 30, 1


class Request(NamedTuple):
    """A `query` or an `update`, and the body of its right answer, if that is known."""

    kind: str
    text: str
    expected: "bytes | None" = None
    path: str = "/sparql"


class Answer(NamedTuple):
    """The status is 0 if none came."""

    at: float
    status: int
    is_wrong: bool
    body: bytes


async def ask(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, node: str, token: str, request: Request
) -> Answer:
    kind, text, expected, path = request
    writer.write(
        f"POST {path} HTTP/1.1\r\nHost: {node}\r\nAuthorization: Bearer {token}\r\nAccept: text/csv\r\n"
        f"Content-Type: application/sparql-{kind}\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode()
    )
    head = await reader.readuntil(b"\r\n\r\n")
    status, length = int(head.split()[1]), int(head.partition(b"content-length:")[2].split()[0])
    body = await reader.readexactly(length)
    return Answer(time.monotonic(), status, status == 200 and expected not in (None, body), body)


async def _converse(node: str, token: str, draw: Callable[[], Request], answers: list[Answer]) -> None:
    host, _, port = node.rpartition(":")
    reader, writer = await asyncio.wait_for(asyncio.open_connection(host, int(port)), PATIENCE_SECONDS)
    try:
        while True:
            answers.append(answer := await asyncio.wait_for(ask(reader, writer, node, token, draw()), PATIENCE_SECONDS))
            if answer.status != 200:
                await asyncio.sleep(RETRY_AFTER_SECONDS)
    finally:
        writer.transport.abort()


@contextmanager
def crowd(nodes: list[str], clients: int, draw: Callable[[], Request], token: str = "") -> Iterator[list[Answer]]:
    """Gives the answers so far, which must be short. A client whose connection breaks turns to the next node."""
    answers, is_over = list[Answer](), threading.Event()

    async def client(turn: int) -> None:
        while not is_over.is_set():
            try:
                await _converse(nodes[turn % len(nodes)], token, draw_until_over, answers)
            except (OSError, EOFError, asyncio.TimeoutError):
                answers.append(Answer(time.monotonic(), 0, False, b""))
            turn += 1
            await asyncio.sleep(RETRY_AFTER_SECONDS)

    def draw_until_over() -> Request:
        # `wait_for` may swallow a cancellation.
        if is_over.is_set():
            raise asyncio.CancelledError
        return draw()

    async def everybody() -> None:
        tasks = [asyncio.create_task(client(number)) for number in range(clients)]
        await asyncio.to_thread(is_over.wait)
        for task in tasks:
            task.cancel()

    thread = threading.Thread(target=asyncio.run, args=[everybody()])
    thread.start()
    try:
        yield answers
    finally:
        is_over.set()
        thread.join()
