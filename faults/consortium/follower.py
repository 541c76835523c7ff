"""A service that keeps a copy by `diff --follow --copy`, as the guide says. It is slow at times, pauses, and restarts."""

import random
import signal
import threading
import time

from ..nights.clients import Clients
from ..nights.dumps import NAMESPACE


class Follower:
    def __init__(self, clients: Clients, dataset: str | None) -> None:
        self.clients, self.dataset, self.history = clients, dataset, clients.history
        self.version, self.triples = 0, set[str]()
        self.file = clients.trial.cluster.scratch / f"copy-of-{dataset or 'all'}.nt"
        self.file.touch()

    def follow(self, rng: random.Random) -> None:
        self.follow_for(rng.uniform(10, 30), rng=rng)

    def follow_for(self, seconds: float, until: int | None = None, rng: random.Random | None = None) -> None:
        """With `rng`, the service or the command now and then stands still."""
        words = ["diff", "--follow", "--since", str(self.version), "--copy", str(self.file)]
        words += ["--dataset", self.dataset] if self.dataset else []
        start, version, rows = self.history.now(), self.version, list[str]()
        with self.clients.spawn(words) as process:
            assert process.stdout and process.stderr
            end = threading.Timer(seconds, process.kill)
            end.start()
            for line in process.stdout:
                if line.startswith("H version"):
                    version = int(line.split()[2].rstrip(".")) if line.endswith(" .\n") else version
                elif line.startswith(("A ", "D ")):
                    rows.append(line.rstrip("\n"))
                elif line == "TC .\n":
                    if rng and rng.random() < 0.05:
                        time.sleep(rng.uniform(0, 8))
                    self.apply(version, rows)
                    if version == until:
                        process.kill()
                    elif rng and rng.random() < 0.05:
                        process.send_signal(signal.SIGSTOP)
                        time.sleep(rng.uniform(0, 15))
                        process.send_signal(signal.SIGCONT)
                if line.startswith("T"):
                    rows = []
            end.cancel()
            said = process.stderr.read()
        for _ in range(said.count("your copy is compared")):
            self.history.add("lateness", start=start, dataset=self.dataset)
        self.history.add("command", start=start, words=words, code=process.returncode, said=said[-800:])

    def apply(self, version: int, rows: list[str]) -> None:
        added, deleted = ({it[2:] for it in rows if it[0] == code} for code in "AD")
        idle = sorted(added & self.triples | deleted - self.triples)
        self.triples = self.triples - deleted | added
        self.file.with_suffix(".new").write_text("".join(f"{it}\n" for it in self.triples))
        self.file.with_suffix(".new").replace(self.file)
        since, self.version = self.version, version
        own = "\n".join(sorted(it.removesuffix(" .") for it in self.triples if NAMESPACE in it))
        fields = {"since": since, "version": version, "content": self.history.keep_sent(own.encode())}
        self.history.add("copy", **fields, dataset=self.dataset, idle=idle[:3], repeated=len(rows) - len(set(rows)))
