"""Drafts that exclude each other are published all at once, while a node fails or a purge begins.

The checker knows nothing of these batches. So the outcome is judged here, and the scenario's versions are not held against its history.
"""

import itertools
import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import urlencode

from .drafts import answer, ask, crash, during, pause

SHAPES = b"""PREFIX sh: <http://www.w3.org/ns/shacl#>
    <x:OneOwner> sh:targetSubjectsOf <x:owner> ; sh:path <x:owner> ; sh:maxCount 1 ."""
COUNT = """DELETE { ?cell <x:count> ?n } INSERT { ?cell <x:count> ?next }
    WHERE { <x:counter> <x:cell> ?cell . ?cell <x:count> ?n BIND(?n + 1 AS ?next) }"""
# A draft with so many rows catches up with the live changes, and is not run again on them.
LARGE = 10_001

_numbers = itertools.count()


def update(t: Any, batch: str, text: str, draft: str = "") -> None:
    headers = {"Content-Type": "application/sparql-update", "Tessera-Batch": batch}
    ask(t, "POST", f"/sparql?{draft and 'draft='}{draft}", text.encode(), headers)


def values(t: Any, pattern: str) -> list[str]:
    path = "/sparql?" + urlencode({"query": f"SELECT ?x {{ {pattern} }}"})
    rows = json.loads(ask(t, "GET", path, headers={"Accept": "application/sparql-results+json"}))
    return sorted(row["x"]["value"] for row in rows["results"]["bindings"])


def begin(t: Any) -> None:
    t.begin()
    t.read_records()
    t.progress = t.aside("rivals")
    ask(t, "PUT", "/admin/shapes", SHAPES, {"Content-Type": "text/turtle"})
    update(t, "counter", "INSERT DATA { <x:counter> <x:cell> [ <x:count> 0 ] }")


def race(t: Any, fault: Callable[[Any, Any], None]) -> None:
    """Two drafts count on from one value, two claim one slot, and one is discarded as it is published."""
    slot, paths = f"slot-{next(_numbers)}", {}
    for role in ["count-small", "count-large", "claim-small", "claim-large", "doomed"]:
        name = f"{role}-{slot}"
        mark = f'<x:draft> <x:named> "{name}" .\n'.encode()
        ask(t, "PUT", f"/batches/{name}?draft={name}", mark * (LARGE if "large" in role else 1))
        if role != "doomed":
            claim = f"INSERT DATA {{ <x:{slot}> <x:owner> [] }}"
            update(t, f"{name}-update", COUNT if "count" in role else claim, name)
        paths[name] = f"/drafts/{name}/publish?id={json.loads(ask(t, 'GET', f'/drafts/{name}'))['id']}"
    requests = {name: ("POST", path) for name, path in paths.items()}
    requests["discard"] = ("DELETE", paths[f"doomed-{slot}"].replace("/publish", ""))

    def send_all() -> dict[str, int]:
        with ThreadPoolExecutor(len(requests)) as pool:
            return dict(zip(requests, pool.map(lambda it: answer(t, *it)[0], requests.values()), strict=True))

    told = during(t, fault, send_all)
    t.ranked()
    live = values(t, "<x:draft> <x:named> ?x")
    is_as_told = all(told[name] in (200, 404, 409) and (told[name] == 200) == (name in live) for name in paths)
    t.require("saved", "a draft is live exactly if its publisher was told so", is_as_told, told=told, live=live)
    is_both = told["discard"] == told[f"doomed-{slot}"] == 200
    t.require("saved", "no draft is both discarded and published", not is_both, told=told)
    owners = values(t, f"<x:{slot}> <x:owner> ?x")
    t.require("exact", "the gate lets one of two rival claims through", len(owners) == 1, owners=owners, told=told)
    count, due = values(t, "?cell <x:count> ?x"), sum(name.startswith("count") for name in live)
    t.require("exact", "each published increment counts", count == [str(due)], count=count, due=due)


def crashes(t: Any) -> None:
    race(t, crash)


def pauses(t: Any) -> None:
    race(t, pause)


def purges(t: Any) -> None:
    def purge(t: Any, _victim: Any) -> None:
        t.strike("purge")
        path = f"/runs/{json.loads(ask(t, 'POST', '/admin/purge'))['run']}"
        t.progress.demand("the purge ends", [None], lambda _: json.loads(ask(t, "GET", path))["state"] == "published")

    race(t, purge)
