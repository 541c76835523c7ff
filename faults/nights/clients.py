"""Publishers, curators, an officer who erases, and readers. Each records what it has sent and got, and judges nothing.

A command is repeated until it succeeds or is refused, as the manual advises, so each has a known outcome.
"""

import gzip
import http.client
import itertools
import os
import random
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any
from urllib.parse import urlencode

from ..progress import DEADLINE, Unmet
from ..trial import Trial
from . import dumps
from .dumps import NAMESPACE, Dump, iri, row

Event = dict[str, Any]
Step = Callable[[random.Random], object]
DONE, REFUSED = 0, 2
TAGS_MAX = 3
DATASET = "research"
EVERYTHING = f"""PREFIX : <{NAMESPACE}> SELECT ?g ?s ?p ?o {{
    {{ GRAPH ?g {{ ?s ?p ?o }} }}
    UNION {{ ?s a :Person BIND (:inferred AS ?g) BIND (:is AS ?p) BIND (:Person AS ?o) }}
    UNION {{ ?s :visit ?o BIND (:inferred AS ?g) BIND (:visit AS ?p) }}
}}"""


class Clients:
    def __init__(self, trial: Trial) -> None:
        self.trial, self.history = trial, trial.history
        self.heads = {"lab": Dump("lab", dumps.READINGS), "clinic": Dump("clinic", 0)}
        self.erased: list[str] = []
        self.tags: list[str] = []
        self.may_erase = True
        self._numbers = itertools.count(1)
        self._stopped = threading.Event()
        self._threads: list[threading.Thread] = []

    def begin(self) -> None:
        rng = self.trial.side_rng()
        self.must("admin", "owns", *dumps.PATHS)
        self.must("admin", "keep-changes", "0s")
        self.must("dataset", "create", DATASET, "--graphs", NAMESPACE + "lab", NAMESPACE + "schema")
        self.edit("schema", [(True, it) for it in dumps.SCHEMA])
        for dump in self.heads.values():
            self.release(dump, rng)

    def steps(self) -> list[tuple[Step, float]]:
        """What each client does again and again, and its longest pause in seconds."""
        writers: list[tuple[Step, float]] = [(self.lab_night, 1), (self.clinic_night, 2), *[(self.correct, 1)] * 2]
        return [*writers, (self.erase, 16), (self.tag, 12), (self.read, 0.5), (self.read, 0.5)]

    def start(self) -> None:
        for step, pause in self.steps():
            thread = threading.Thread(target=self._repeat, args=(step, pause, self.trial.side_rng()), daemon=True)
            self._threads.append(thread)
            thread.start()

    def stop(self) -> None:
        self._stopped.set()
        for thread in self._threads:
            thread.join()

    def _repeat(self, step: Step, pause: float, rng: random.Random) -> None:
        with suppress(Unmet):
            while not self._stopped.wait(rng.uniform(0, pause)):
                step(rng)

    def spawn(self, words: list[str]) -> subprocess.Popen[str]:
        cluster, pipe = self.trial.cluster, subprocess.PIPE
        urls = ",".join(f"http://{it}" for it in random.sample(cluster.addresses, len(cluster.addresses)))
        settings = {"TESSERA_URL": urls, "TESSERA_TOKEN": cluster.token, "TESSERA_PATIENCE": str(DEADLINE)}
        return subprocess.Popen(
            [cluster.binary, *words], env=os.environ | settings, stdout=pipe, stderr=pipe, text=True
        )

    def _run(self, words: list[str]) -> tuple[int | None, str]:
        start = self.history.now()
        with self.spawn(words) as process:
            try:
                said, code = "".join(process.communicate(timeout=DEADLINE))[-800:], process.returncode
            except subprocess.TimeoutExpired:
                process.kill()
                code, said = None, "it has not ended"
        self.history.add("command", start=start, words=words, code=code, said=said)
        return code, said

    def send(self, *commands: list[str]) -> Event:
        """Runs the commands side by side, and all again while one has failed, or says that a part was lost."""
        start = self.history.now()

        def outcome(_: None) -> Event | None:
            with ThreadPoolExecutor() as pool:
                codes, said = zip(*pool.map(self._run, commands), strict=True)
            has_ended = set(codes) <= {DONE, REFUSED} and not any("Send those parts again" in it for it in said)
            return {"start": start, "is_done": REFUSED not in codes, "said": "".join(said)} if has_ended else None

        return self.trial.progress.demand(f"`{commands[0][0]}` ends", [None], outcome, pause=0.5)

    def must(self, *words: str) -> None:
        outcome = self.send(list(words))
        self.trial.require("progress", f"`{words[0]}` is not refused", outcome["is_done"], said=outcome["said"])

    def new_name(self, kind: str) -> str:
        return f"{kind}-{next(self._numbers)}"

    def write(self, name: str, text: str) -> str:
        path = self.trial.cluster.scratch / name
        path.write_bytes(gzip.compress(text.encode(), 1) if name.endswith(".gz") else text.encode())
        return str(path)

    def release(self, dump: Dump, rng: random.Random, form: str = "files", draft: str | None = None) -> Event:
        """The `form` is "files", "parts" from three senders, or the publisher's "patch"."""
        batch, graph = f"{dump.source}-{dump.number}", NAMESPACE + dump.source
        texts = dump.files(rng.randint(3, 7), rng)
        paths = [self.write(f"{batch}-{n}.nt" + rng.choice(["", ".gz"]), text) for n, text in enumerate(texts)]
        replace = ["ingest", "--replace", "--graph", graph, *(["--draft", draft] if draft else [])]
        if form == "patch":
            patch = self.write(f"{batch}.rdfp", dump.patch_from(self.heads[dump.source]))
            outcome = self.send(["ingest", "--source", graph, "--id", batch, patch])
        elif form == "parts":
            outcome = self.send(*([*replace, "--release", batch, "--part", f"{n}/3", *paths[n::3]] for n in range(3)))
        else:
            outcome = self.send([*replace, "--id", batch, *paths])
        content = self.history.keep_sent("\n".join(dump.rows()).encode())
        event = self.history.add("release", **outcome, batch=batch, graph=dump.source, content=content, draft=draft)
        if not draft:
            self.publish()
        return event

    def publish(self) -> None:
        self.history.add("publication", **self.send(["run"]), draft=None)

    def withdraw(self, batch: str) -> bool:
        event = self.history.add("taking-back", **self.send(["withdraw", batch]), batch=batch)
        self.publish()
        return event["is_done"]

    def lab_night(self, rng: random.Random, form: str | None = None) -> None:
        chosen = form or rng.choice(["files", "parts", "parts", "patch"])
        dump = self.heads["lab"].following(next(self._numbers), rng, changes_blank_nodes=chosen != "patch")
        event = self.release(dump, rng, chosen)
        if event["is_done"] and not (not form and rng.random() < 0.15 and self.withdraw(event["batch"])):
            self.heads["lab"] = dump

    def clinic_night(self, rng: random.Random) -> None:
        """The release and a note of it go through a draft."""
        dump = self.heads["clinic"].following(next(self._numbers), rng, changes_blank_nodes=True)
        draft = f"night-{dump.number}"
        self.release(dump, rng, rng.choice(["files", "parts"]), draft)
        self.edit("notes", [(True, row("clinic", "sent", f'"{dump.number}"'))], draft)
        if self.publish_draft(draft):
            self.heads["clinic"] = dump
        else:
            self.send(["draft", "discard", draft])

    def publish_draft(self, draft: str) -> bool:
        return self.history.add("publication", **self.send(["draft", "publish", draft]), draft=draft)["is_done"]

    def edit(self, graph: str, rows: list[tuple[bool, str]], draft: str | None = None) -> Event:
        """Each row is added or else deleted. If they have a blank node, the update finds it by its tag."""
        batch, subject = f"edit-{next(self._numbers)}", rows[0][1].split()[0]
        deleted, added = (" . ".join(it for adds, it in rows if adds == wanted) for wanted in (False, True))
        deleted, added = (f"{{ GRAPH {iri(graph)} {{ {it} }} }}" for it in (deleted, added))
        text = f"DELETE DATA {deleted} ; INSERT DATA {added}"
        if subject.startswith("_:"):
            found = f'{{ GRAPH {iri(graph)} {{ ?node {iri("tag")} "{subject[2:]}" }} }}'
            text = f"DELETE {deleted} INSERT {added} WHERE {found}".replace(subject, "?node")
        outcome = self.send(["update", "--id", batch, *(["--draft", draft] if draft else []), text])
        return self.history.add("edit", **outcome, batch=batch, graph=graph, rows=rows, draft=draft)

    def correct(self, rng: random.Random) -> None:
        """Only the lab's corrections can come into conflict, which would stop the clinic's drafts."""
        graph, number = rng.choice(list(self.heads)), rng.randrange(dumps.DONORS // 2)
        name, is_undone = dumps.donor(number), rng.random() < 0.3
        choices = [(name, "name", f'"{name}"'), (f"_:{graph}-home-{name}", "zip", '"sent"')]
        if graph == "lab":
            choices.append((name, "age", f'"{self.heads[graph].ages[number]}"'))
        subject, predicate, sent = rng.choice(choices)
        rows = [(is_undone, row(subject, predicate, sent)), (not is_undone, row(subject, predicate, '"corrected"'))]
        event = self.edit(graph, rows)
        if event["is_done"] and rng.random() < 0.15:
            self.withdraw(event["batch"])

    def erase(self, rng: random.Random) -> None:
        """Leaves most donors alone, so that no release looks like a failed download."""
        left = [it for it in map(dumps.donor, range(0, dumps.DONORS, 3)) if it not in self.erased]
        for name in rng.sample(left, 1) if left and self.may_erase else []:
            start, is_done = self.history.now(), False
            self.erased.append(name)
            try:
                self.must("erase", "--yes", "--grace", "0s", iri(name))
                is_done = True
            finally:
                self.history.add("erasure", start=start, donor=name, is_done=is_done)

    def tag(self, _: random.Random) -> None:
        """Each erasure writes every tagged version anew, so there are only a few."""
        name = f"tag-{next(self._numbers)}"
        if len(self.tags) < TAGS_MAX and self.history.add("tag", **self.send(["tag", name]), tag=name)["is_done"]:
            self.tags.append(name)

    def read(self, rng: random.Random) -> Event:
        tag = rng.choice(self.tags) if self.tags and rng.random() < 0.3 else None
        return self.look(rng.choice(self.trial.cluster.addresses), rng.choice([None, None, DATASET]), tag)

    def token_for(self, _dataset: str | None) -> str:
        return self.trial.cluster.token

    def look(self, node: str, dataset: str | None = None, tag: str | None = None) -> Event:
        return self.history.add("look", **self.ask(node, dataset, tag))

    def ask(self, node: str, dataset: str | None = None, tag: str | None = None, draft: str | None = None) -> Event:
        """Asks for all that is asserted in named graphs, and for what follows from it."""
        path = f"/datasets/{dataset}" * bool(dataset) + "/sparql?" + urlencode({"query": EVERYTHING})
        headers = {"Authorization": f"Bearer {self.token_for(dataset)}", "Accept": "text/tab-separated-values"}
        fields: Event = {"start": self.history.now(), "node": node, "dataset": dataset, "tag": tag, "status": None}
        connection = http.client.HTTPConnection(node, timeout=20)
        with suppress(OSError, http.client.HTTPException):
            connection.request(
                "GET", path + f"&version={tag}" * bool(tag) + f"&draft={draft}" * bool(draft), None, headers
            )
            answer = connection.getresponse()
            text = answer.read()
            fields |= {"end": self.history.now(), "status": answer.status}
            if answer.status == 200:
                content = self.history.keep_sent(b"\n".join(sorted(text.splitlines()[1:])))
                fields |= {"version": int(answer.headers["Tessera-Version"]), "content": content}
                fields["is_redacted"] = answer.getheader("Tessera-Redacted") == "true"
            else:
                fields["said"] = text[:300].decode(errors="replace")
        connection.close()
        return fields
