"""The record of one test: every request with its answer, every fault, and every batch's bytes.

Times come from one monotonic clock, taken before a request is sent and after its answer has been read. So if one
operation ends before another starts in the record, it really did.
"""

import gzip
import hashlib
import json
import re
import threading
import time
from pathlib import Path

BLANK = re.compile(rb"_:[^ \n]+")


def digest(text):
    """Names a multiset of lines. Order and the labels of blank nodes play no part; a repeated line does."""
    lines = sorted(BLANK.sub(b"_:b", text).splitlines())
    return f"{len(lines)}-" + hashlib.sha256(b"\n".join(lines)).hexdigest()[:16]


class History:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.events = []
        self._lock = threading.Lock()
        self._began = time.monotonic()
        for part in ("sent", "received"):
            (self.folder / part).mkdir(parents=True)
        self._file = open(self.folder / "history.jsonl", "w", buffering=1)

    def now(self):
        return round(time.monotonic() - self._began, 6)

    def add(self, kind, **fields):
        now = self.now()
        event = {"kind": kind, "start": now, "end": now, **fields}
        with self._lock:
            self.events.append(event)
            self._file.write(json.dumps(event) + "\n")
        return event

    def keep_sent(self, text):
        name = hashlib.sha256(text).hexdigest()[:16]
        (self.folder / "sent" / f"{name}.nt").write_bytes(text)
        return name

    def sent(self, content, lines):
        """The text of an upload, and how many times over it was sent."""
        text = (self.folder / "sent" / f"{content}.nt").read_bytes()
        return text, lines // text.count(b"\n") if text else 1

    def keep_received(self, text):
        """Keeps each distinct answer once, as evidence, and returns its digest."""
        name = digest(text)
        path = self.folder / "received" / f"{name}.gz"
        if not path.exists():
            path.write_bytes(gzip.compress(text, 1))
        return name


def load(folder):
    with open(Path(folder) / "history.jsonl") as file:
        return [json.loads(line) for line in file]
