"""The clients of the nights, and beside them a source of quads, followers, an operator and a partner with a confined token.

As there, each records what it has sent and got, and judges nothing.
"""

import gzip
import http.client
import json
import random
import signal
import subprocess
import threading
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from ..kinds.purges import files_with
from ..nights.clients import DATASET, REFUSED, TAGS_MAX, Clients, Event, Step
from ..nights.dumps import NAMESPACE, Dump, row
from ..progress import Unmet
from ..trial import Trial
from . import guards, registry, tables
from .follower import Follower


class Consortium(Clients):
    def __init__(self, trial: Trial) -> None:
        super().__init__(trial)
        self.heads[registry.NAME] = Dump(registry.NAME, registry.READINGS)
        self.followers = [Follower(self, None), Follower(self, DATASET)]
        self.partner = self.make_token("partner", "--dataset", DATASET)
        self.archive = trial.cluster.scratch / "archive"
        self.backups: list[Event] = []
        self.purged: list[str] = []
        self.next_record = 0
        self.may_have_lost_tags = self.has_left_the_cluster = False
        # While this is held, no command starts, and no client picks a node.
        self.gate = threading.RLock()
        self._untagging = threading.Lock()
        self._commands: list[subprocess.Popen[str]] = []

    def steps(self) -> list[tuple[Step, float]]:
        writers: list[tuple[Step, float]] = [(self.lab_night, 3), (self.clinic_night, 4), (self.registry_night, 3)]
        writers += [(self.correct, 2), (self.correct, 2), (partial(tables.night, self), 10), (self.trespass, 6)]
        operator: list[tuple[Step, float]] = [(self.erase, 50), (self.purge, 50), (self.tag, 30), (self.back_up, 30)]
        operator.append((self.delete_lost_tags, 2))
        readers: list[tuple[Step, float]] = [(self.read, 1), (self.read, 1), (self.export, 6), (self.intrude, 10)]
        return [*writers, *operator, *readers, *((it.follow, 15) for it in self.followers), (self.read_records, 1)]

    def stop(self) -> None:
        """A trial that breaks off needs the records too."""
        super().stop()
        if not self.has_left_the_cluster:
            with suppress(Unmet):
                self.read_all_records()

    def read_all_records(self) -> None:
        self.trial.progress.demand("the records are told", [None], lambda _: self.read_records(random.Random()))

    def spawn(self, words: list[str]) -> subprocess.Popen[str]:
        with self.gate:
            self._commands.append(super().spawn(words))
            return self._commands[-1]

    def send(self, *commands: list[str]) -> Event:
        """An operator whose purge is refused for a lost tag does as the error says."""
        outcome = super().send(*commands)
        if not outcome["is_done"] and self.may_have_lost_tags and "--drop-tags" in outcome["said"]:
            self.delete_lost_tags(random.Random())
            return super().send(*commands) | {"start": outcome["start"]}
        return outcome

    def _run(self, words: list[str]) -> tuple[int | None, str]:
        """A 403 ends a command with 1, but is a refusal too."""
        code, said = super()._run(words)
        return REFUSED if code == 1 and "(HTTP 403)" in said else code, said

    def interrupt(self, share: float, rng: random.Random) -> None:
        """Kills commands. Their clients repeat them."""
        with self.gate:
            self._commands = [it for it in self._commands if it.poll() is None]
            for process in (it for it in self._commands if rng.random() < share):
                process.kill()

    def make_token(self, name: str, *options: str) -> str:
        cluster = self.trial.cluster
        command = [cluster.binary, "token", "--secret-file", cluster.secret, "--role", "read", "--name", name, *options]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    def token_for(self, dataset: str | None) -> str:
        return self.partner if dataset else self.trial.cluster.token

    def any_node(self, rng: random.Random) -> str:
        with self.gate:
            return rng.choice(self.trial.cluster.addresses)

    def get(self, node: str, path: str, token: str | None = None) -> tuple[int | None, Any]:
        connection = http.client.HTTPConnection(node, timeout=5)
        try:
            connection.request("GET", path, None, {"Authorization": f"Bearer {token or self.trial.cluster.token}"})
            answer = connection.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if answer.status == 200 and text.startswith((b"{", b"[")) else None
        except (OSError, http.client.HTTPException):
            return None, None
        finally:
            connection.close()

    def read(self, rng: random.Random) -> Event:
        tag = rng.choice([*self.tags, None, None, None, None, None])
        return self.look(self.any_node(rng), rng.choice([None, None, DATASET]), tag)

    def read_records(self, rng: random.Random) -> bool:
        """Reads on to the latest version's, and tells whether it got there."""
        node = self.any_node(rng)
        while True:
            number = self.next_record
            status, body = self.get(node, f"/versions/{number}")
            with self.gate:
                if status not in (200, 410) or node not in self.trial.cluster.addresses:
                    return status == 404
                self.history.add("record", number=number, status=status, body=body)
                self.next_record = number + 1

    def release(self, dump: Dump, rng: random.Random, form: str = "files", draft: str | None = None) -> Event:
        if dump.source != registry.NAME:
            return super().release(dump, rng, form, draft)
        batch, texts = f"{dump.source}-{dump.number}", registry.files(dump, rng.randint(3, 24), rng)
        paths = [self.write(f"{batch}-{n}.nq" + rng.choice(["", ".gz"]), text) for n, text in enumerate(texts)]
        ingest = ["ingest", "--source", dump.source, *(["--draft", draft] if draft else [])]
        if form == "patch":
            patch = self.write(f"{batch}.rdfp", registry.patch(self.heads[dump.source], dump))
            outcome = self.send([*ingest, "--id", batch, patch])
        elif form == "parts":
            parts = (["--release", batch, "--part", f"{n}/3", *paths[n::3]] for n in range(3))
            outcome = self.send(*([*ingest, "--replace", *part] for part in parts))
        else:
            outcome = self.send([*ingest, "--replace", "--id", batch, *paths])
        content = self.history.keep_sent("\n".join(registry.rows(dump)).encode())
        event = self.history.add("release", **outcome, batch=batch, graph=dump.source, content=content, draft=draft)
        if not draft:
            self.publish()
        return event

    def registry_night(self, rng: random.Random, form: str | None = None) -> None:
        """Some nights overtake an older release, which waits in a draft."""
        head = self.heads[registry.NAME]
        # Only a whole release gives a source a further graph.
        chosen = form or rng.choice(["files", "parts", "parts", *["patch"] * 2 * registry.has_readings(head)])
        overtaken = None
        if rng.random() < 0.25:
            older = head.following(next(self._numbers), rng, changes_blank_nodes=True)
            overtaken = f"overtaken-{older.number}"
            self.release(older, rng, "files", overtaken)
        dump = head.following(next(self._numbers), rng, changes_blank_nodes=chosen != "patch")
        event = self.release(dump, rng, chosen)
        if overtaken:
            if event["is_done"]:
                guards.trespass(self, "an overtaken draft", f"registry-{older.number}", "draft", "publish", overtaken)
            self.send(["draft", "discard", overtaken])
        if event["is_done"] and not (not form and rng.random() < 0.15 and self.withdraw(event["batch"])):
            self.heads[registry.NAME] = dump

    def trespass(self, rng: random.Random) -> None:
        rng.choice(guards.ALL)(self, rng)

    def publish_draft(self, draft: str) -> bool:
        """If a command that was killed has published it, the next finds no draft. Its release then tells."""
        self.history.add("preview", **self.ask(self.any_node(random.Random()), draft=draft), draft=draft)
        words = ["draft", "publish", draft]
        outcome = self.send(words)
        if "there is no draft" in outcome["said"] and self.was_interrupted(words):
            path, rng = "/batches/" + draft.replace("night", "clinic"), random.Random()
            told = self.trial.progress.demand(
                "a batch is told", [None], lambda _: self.get(self.any_node(rng), path)[1]
            )
            outcome["is_done"] = told.get("version", 0) > 0
        return self.history.add("publication", **outcome, draft=draft)["is_done"]

    def was_interrupted(self, words: list[str]) -> bool:
        return any(it.get("words") == words and it["code"] == -signal.SIGKILL for it in list(self.history.events))

    def tag(self, rng: random.Random) -> None:
        for name in self.tags[: -TAGS_MAX + 1]:
            self.untag(name)
        super().tag(rng)

    def untag(self, name: str) -> None:
        with self._untagging:
            if name in self.tags:
                self.tags.remove(name)
                words = ["tag", name, "--delete"]
                outcome = super().send(words)
                outcome["is_done"] |= self.was_interrupted(words)
                self.history.add("untag", **outcome, tag=name)

    def delete_lost_tags(self, rng: random.Random) -> None:
        if self.may_have_lost_tags:
            for name in self.get(self.any_node(rng), "/lost-tags")[1] or []:
                self.untag(name)

    def export(self, rng: random.Random) -> None:
        """A tagged version or a recent one, as the quads that it asserts."""
        path, tag = self.trial.cluster.scratch / "export.nq.gz", rng.choice([*self.tags, None, None, None])
        start, (status, latest) = self.history.now(), self.get(self.any_node(rng), "/versions/latest")
        if status != 200:
            return
        code, _ = self._run(["export", "--asserted", "--version", tag or str(latest["version"]), "-o", str(path)])
        if path.exists():
            lines = gzip.decompress(path.read_bytes()).decode().splitlines()
            quads = sorted("\t".join([it[3], *it[:3]]) for it in map(str.split, lines) if NAMESPACE in it[3])
            content = self.history.keep_sent("\n".join(quads).encode())
            version = None if tag else latest["version"]
            self.history.add("assertions", start=start, version=version, tag=tag, content=content, code=code)
            path.unlink()

    def purge(self, rng: random.Random) -> None:
        """Leaves a word behind by a deletion or a withdrawal, purges, and searches one node that is up."""
        word = f"canary{next(self._numbers)}x"
        note, start = row("note", "says", f'"{word}"'), self.history.now()
        batch = self.edit("notes", [(True, note)])["batch"]
        if rng.random() < 0.5 or not self.withdraw(batch):
            self.edit("notes", [(False, note)])
        life = [start, self.history.now()]
        outcome = self.send(["admin", "purge", "--keep-tags"])
        if self.history.add("purging", **outcome, word=word, life=life)["is_done"]:
            self.purged.append(word)
            with self.gate:
                node = rng.choice(self.trial.nodes)
            start, process = self.history.now(), node.process
            if process and self.get(node.address, "/readyz")[0] == 200:
                found = files_with(node.data, [word])
                # A node that has restarted meanwhile may have an old disk, and not be ready yet.
                if node.process is process:
                    self.history.add("search", start=start, word=word, place="a node that is up", found=found)

    def search(self, place: str, folder: Path, words: list[str]) -> None:
        """One pass is enough if nothing is found."""
        start, has_any = self.history.now(), bool(words and files_with(folder, words))
        for word in words:
            found = files_with(folder, [word]) if has_any else []
            self.history.add("search", start=start, word=word, place=place, found=found)

    def gone(self) -> list[str]:
        return [*self.purged, *guards.erased_donors(self)]

    def back_up(self, _: random.Random) -> None:
        folder = self.trial.cluster.scratch / f"backup-{next(self._numbers)}"
        gone = self.gone()
        backup = self.history.add("backup", **self.send(["backup", str(folder)]), folder=str(folder))
        if backup["is_done"]:
            self.backups.append(backup)
            self.search("a later backup", folder, gone)

    def intrude(self, rng: random.Random) -> None:
        """The partner asks for more than its dataset, and somebody goes on with a token that has been revoked."""
        name = f"guest-{next(self._numbers)}"
        token = self.make_token(name)
        was_accepted = self.get(self.any_node(rng), "/whoami", token)[0] == 200
        self.must("admin", "revoke", name)
        with self.gate:
            nodes = list(self.trial.cluster.addresses)
        for node in nodes:
            tries = [("confined", self.partner, "/tags"), ("hidden", self.partner, f"/store?graph={NAMESPACE}clinic")]
            for what, used, path in tries + [("revoked", token, "/status")] * was_accepted:
                start, (status, _) = self.history.now(), self.get(node, path, used)
                self.history.add("intrusion", start=start, what=what, node=node, status=status)
