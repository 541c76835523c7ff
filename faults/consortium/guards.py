"""A careless sender, whose every request must be refused: by a setting that guards the data, or as a failed download."""

import gzip
import random
from dataclasses import replace

from ..nights.clients import Clients
from ..nights.dumps import NAMESPACE, iri, row
from . import registry

SHAPES = f"""@prefix sh: <http://www.w3.org/ns/shacl#> .
{iri("OneConsent")} sh:targetSubjectsOf {iri("consent")} ; sh:property [ sh:path {iri("consent")} ; sh:maxCount 1 ] .
"""


def set_up(clients: Clients) -> None:
    clients.must("admin", "shapes", clients.write("shapes.ttl", SHAPES))
    clients.must("admin", "protect", NAMESPACE + "consents")
    clients.must("admin", "expect", NAMESPACE + "lab", "--max-loss", "30%")


def trespass(clients: Clients, what: str, batch: str, *words: str) -> None:
    clients.history.add("trespass", **clients.send(list(words)), what=what, batch=batch)


def send_broken_download(clients: Clients, rng: random.Random) -> None:
    """It has one file of forty, an empty one, a malformed one, or one that is cut short."""
    batch, dump = clients.new_name("broken"), replace(clients.heads[registry.NAME], number=0)
    first, *others = (it.encode() for it in registry.files(dump, 40, rng))
    flawed = [gzip.compress(b""), gzip.compress(first + b"<a> b .\n"), gzip.compress(first)[:-20]]
    contents = rng.choice([[gzip.compress(first)], *([*map(gzip.compress, others), it] for it in flawed)])
    folder = clients.trial.cluster.scratch / batch
    folder.mkdir()
    for number, content in enumerate(contents):
        (folder / f"{number}.nq.gz").write_bytes(content)
    words = ["ingest", "--replace", "--source", registry.NAME, "--id", batch, str(folder)]
    trespass(clients, "a broken download", batch, *words)


def send_half_a_release(clients: Clients, rng: random.Random) -> None:
    batch, head = clients.new_name("half"), clients.heads["lab"]
    path = clients.write(f"{batch}.nt", replace(head, readings=head.readings // 2).files(1, rng)[0])
    words = ["ingest", "--replace", "--graph", NAMESPACE + "lab", "--id", batch, path]
    trespass(clients, "half a release", batch, *words)


def send_bad_consent(clients: Clients, _: random.Random) -> None:
    """The graph is protected, and a draft has to keep the shapes."""
    live, drafted = clients.new_name("consent"), clients.new_name("consent")
    path = clients.write(f"{live}.nt", "".join(row("form", "consent", it) + " .\n" for it in ("yes", "no")))
    ingest = ["ingest", "--graph", NAMESPACE + "consents", path, "--id"]
    trespass(clients, "an unchecked change", live, *ingest, live)
    clients.must(*ingest, drafted, "--draft", drafted)
    trespass(clients, "an unchecked change", drafted, "draft", "publish", drafted)
    clients.send(["draft", "discard", drafted])


def erased_donors(clients: Clients) -> list[str]:
    return [it["donor"] for it in list(clients.history.events) if it["kind"] == "erasure" and it["is_done"]]


def send_erased_donor(clients: Clients, rng: random.Random) -> None:
    erased = erased_donors(clients)
    for name in rng.sample(erased, min(1, len(erased))):
        batch = clients.new_name("return")
        path = clients.write(f"{batch}.nt", row("cohort", "member", name) + " .\n")
        words = ["ingest", "--graph", NAMESPACE + "notes", "--id", batch, *rng.choice([[], ["--draft", batch]]), path]
        trespass(clients, "an erased donor", batch, *words)


ALL = [send_broken_download, send_half_a_release, send_bad_consent, send_erased_donor]
