"""Drafts that are changed, read, published and discarded while nodes fail.

The checker's clients know nothing of drafts. So each batch of a draft is entered into the history as an upload of unknown outcome, and only once
its publication is asked for. A version that holds any of a draft before that, or of one that was discarded, then breaks a promise.
"""

import http.client
import itertools
import json
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .. import data

_numbers = itertools.count()


def answer(
    t: Any, method: str, path: str, body: bytes = b"", headers: dict[str, str] | None = None
) -> tuple[int, bytes]:
    """The status and the text from whichever node gives one that is not a 503."""
    usual = {"Authorization": f"Bearer {t.cluster.token}", "Content-Type": "application/n-triples"}
    usual["Accept"] = "application/n-triples, */*;q=0.1"

    def attempt(node: str) -> tuple[int, bytes] | None:
        connection = http.client.HTTPConnection(node, timeout=20)
        try:
            connection.request(method, path, body, usual | (headers or {}))
            response = connection.getresponse()
            return None if response.status == 503 else (response.status, response.read())
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    status, text = t.progress.demand(f"{method} {path} is answered", t.others(), attempt)
    return status, text


def ask(t: Any, method: str, path: str, body: bytes = b"", headers: dict[str, str] | None = None) -> bytes:
    """The same, if it must be a success."""
    status, text = answer(t, method, path, body, headers)
    t.require("saved", f"{method} {path} succeeds", status < 300, status=status, text=text[:300].decode())
    return text


def lines(t: Any, draft: str = "") -> list[bytes]:
    return sorted(ask(t, "GET", f"/versions/latest/triples?{draft and 'draft='}{draft}").splitlines())


def closure(t: Any, text: bytes) -> list[bytes]:
    done = subprocess.run(
        [t.cluster.binary, "reference", "-", "--unframed"], input=text, check=True, capture_output=True
    )
    return sorted(done.stdout.removesuffix(b"# end\n").splitlines())


def during(t: Any, fault: Callable[[Any, Any], None], work: Callable[[], Any]) -> Any:
    """What `work` gives, with the fault striking at about the same time."""
    victim = t.victim()
    with ThreadPoolExecutor() as pool:
        result = pool.submit(work)
        t.linger(0.4)
        fault(t, victim)
        return result.result()


def life_of_a_draft(t: Any, fault: Callable[[Any, Any], None]) -> None:
    """Its two batches imply something only together, and its base moves before it is published."""
    name = f"draft-{next(_numbers)}"
    batches = {
        f"{name}-links": data.ntriples(data.chains(name, 0, 40, 50)),
        f"{name}-starts": data.ntriples(data.starts(name, 50)),
    }
    live = lines(t)
    ask(t, "PUT", f"/batches/{name}-never?draft={name}-discarded", data.deep(f"{name}-never", lanes=2))
    during(t, fault, lambda: [ask(t, "PUT", f"/batches/{batch}?draft={name}", text) for batch, text in batches.items()])
    found, _ = during(t, fault, lambda: [lines(t, draft) for draft in (name, f"{name}-discarded")])
    due = closure(t, b"\n".join([*live, *batches.values()]))
    t.require("exact", "a draft is the closure of its base and its changes", found == due, lines=[len(found), len(due)])
    t.require("exact", "no version has anything of a draft that is not published", lines(t) == live)

    t.ranked()
    t.progress.whole_job(t.others())
    ask(t, "DELETE", f"/drafts/{name}-discarded")
    publish = f"/drafts/{name}/publish?id={json.loads(ask(t, 'GET', f'/drafts/{name}'))['id']}"
    for batch, text in batches.items():
        t.client.note_drafted(t.others()[0], batch, text)
    record = json.loads(during(t, fault, lambda: ask(t, "POST", publish)))
    t.require("saved", "one version has all of a draft", record["batches"] == list(batches), told=record)
    t.ranked()
    t.progress.export(t.others())


def crash(t: Any, victim: Any) -> None:
    t.strike("crash", victim)
    victim.kill()
    t.linger(1)
    victim.start()


def lose_disk(t: Any, victim: Any) -> None:
    t.strike("empty disk", victim)
    victim.kill()
    victim.wipe()
    victim.start()


def pause(t: Any, victim: Any) -> None:
    t.strike("pause", victim)
    with t.paused(victim):
        t.notice(victim)


def crashes(t: Any) -> None:
    life_of_a_draft(t, crash)


def lost_disks(t: Any) -> None:
    life_of_a_draft(t, lose_disk)


def pauses(t: Any) -> None:
    life_of_a_draft(t, pause)
