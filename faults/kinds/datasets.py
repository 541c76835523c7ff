"""Datasets over the graphs that the clients update, read while nodes fail.

The checker holds those graphs against the updates. Here each dataset is held against the same graphs, in the same version.
"""

import json
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import wraps
from typing import Any
from urllib.parse import urlencode

from .. import updates
from .drafts import ask, closure

DATASETS = {"first": updates.GRAPHS[:1], "others": updates.GRAPHS[1:]}


def begin(t: Any) -> None:
    t.begin()
    for name, graphs in DATASETS.items():
        words = ["dataset", "create", name, *(f"--graphs={graph[1:-1]}" for graph in graphs)]
        t.progress.demand("a dataset is created", t.others(), lambda node, words=words: t.cluster.command(node, *words))
    t.progress.publish(t.others(), 2)


def check(t: Any) -> None:
    """Naming a version keeps it, so the first read comes at once."""
    version = json.loads(ask(t, "GET", "/graphs?limit=1&at=2999-01-01T00:00:00Z"))["version"]
    for name, graphs in DATASETS.items():
        query = f"CONSTRUCT {{ ?s ?p ?o }} {{ VALUES ?g {{ {' '.join(graphs)} }} GRAPH ?g {{ ?s ?p ?o }} }}"
        due = closure(t, ask(t, "GET", "/sparql?" + urlencode({"query": query, "version": version})))
        found = sorted(ask(t, "GET", f"/datasets/{name}/versions/{version}/triples").splitlines())
        t.require("exact", "a dataset is the closure of its graphs alone", found == due, dataset=name, version=version)


def read_during(fault: Callable[[Any], None]) -> Callable[[Any], None]:
    @wraps(fault)
    def with_a_reader(t: Any) -> None:
        is_over = threading.Event()

        def keep_reading() -> None:
            while not is_over.wait(0.5):
                check(t)

        with ThreadPoolExecutor() as pool:
            reader = pool.submit(keep_reading)
            try:
                fault(t)
            finally:
                is_over.set()
            reader.result()
        check(t)

    return with_a_reader
