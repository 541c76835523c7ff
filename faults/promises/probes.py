"""Further clients. They send what must be refused or has one right answer whatever else goes on, and read what batches contained."""

import json
import random
import subprocess
import threading
import time
from urllib.parse import quote

from clients import JSON, NT, PATCH, UPDATE, Clients, shorten
from world import TESSERA

ROW, TSV = "<x:t0> <x:val> <x:refused> .\n", {"Accept": "text/tab-separated-values"}
XSD = "PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> "
TRUE = {
    "P169": [
        "9223372036854775807 + 1 = 9223372036854775808",
        "0.1 + 0.2 = 0.3",
        '"2020-01-01T00:00:00"^^xsd:dateTime = "2020-01-01T01:00:00+01:00"^^xsd:dateTime',
    ],
    "P242": ['LANG("a"@en-gb) = "en-GB"', '"a"@EN = "a"@en'],
}


class Probes(Clients):
    def __init__(self, world, seed, without):
        super().__init__(world, seed, without)
        self.reader_token, self.confined = (
            world.make_token("read", "reader"),
            world.make_token("write", "confined", "--graphs", "x:P1"),
        )
        self.expired = world.make_token("admin", "expired", "--expires-in", "1s")
        (other := world.scratch / "other-secret").write_text("another cluster's secret " * 3)
        self.foreign = subprocess.run(
            [TESSERA, "token", "--secret-file", other, "--role", "admin"], capture_output=True, text=True, check=True
        ).stdout.strip()

    def begin(self, wait):
        time.sleep(3)
        for node in self.w.nodes:
            self.probe("P72", [503], "GET", "/readyz", node=node)
        super().begin(wait)

    def start(self):
        super().start()
        for name, pause in [
            it for it in [("refused", 0.5), ("contents", 1), ("rival_ids", 6), ("named", 2)] if self.does(it[0])
        ]:
            self.threads.append(
                threading.Thread(
                    target=self.repeat,
                    args=(getattr(self, name), pause, random.Random(f"{self.seed}/{name}")),
                    daemon=True,
                )
            )
            self.threads[-1].start()

    def probe(self, promise, wanted, *request, body_has="", **named):
        answer = self.w.http(*request, **named)
        self.w.record.add(
            "asked",
            t0=answer["t0"],
            promise=promise,
            request=request[:2],
            wanted=wanted,
            body_has=body_has,
            status=answer["status"],
            said=answer["text"][:400],
            node=answer["node"],
        )
        return answer

    def refused(self, rng):
        """A write that were taken would also show as a batch that nobody has sent."""
        new, ask = f"/batches/refused-{next(self.numbers)}", "/sparql?query=" + quote("ASK {}")
        promise, expression = rng.choice([(promise, it) for promise, some in TRUE.items() for it in some])

        def rules(text):
            return json.dumps([{"name": "bad.n3", "text": text}])

        promise, wanted, request, named = rng.choice(
            [
                (
                    promise,
                    [200],
                    (
                        "GET",
                        "/sparql?query=" + quote(f"{XSD} ASK {{ FILTER({expression}) }}"),
                        None,
                        {"Accept": "application/sparql-results+json"},
                    ),
                    {"body_has": "true"},
                ),
                ("P243", [400], ("GET", ask + rng.choice(["&infre=false", "&infer=true&infer=false"])), {}),
                ("P165", [400], ("PUT", new + "?graph=x:P1&replac=true", ROW, NT), {}),
                ("P165", [400], ("POST", "/sparql", "COPY <x:nothing> TO <x:P1>", UPDATE), {}),
                (
                    "P163",
                    [400],
                    (
                        "POST",
                        "/sparql",
                        f"INSERT DATA {{ GRAPH <x:P1> {{ {ROW} }} }} ; COPY <x:nothing> TO <x:P1>",
                        UPDATE,
                    ),
                    {},
                ),
                ("P213", [400], ("PUT", new, rng.choice([f"TX .\nA {ROW}", f"TX .\nA {ROW}TA .\n"]), PATCH), {}),
                (
                    "P14",
                    [400],
                    ("PUT", new + "?graph=x:P1", ROW + "<x:a> <x:b> ; .", {"Content-Type": "text/turtle"}),
                    {"body_has": '"line":2'},
                ),
                (
                    "P174",
                    [400],
                    (
                        "PUT",
                        "/admin/rules",
                        rules(rng.choice(["<x:a> <x:b> <x:c> .", "{ ?x <x:p> ?y } => { ?x <x:q> ?unbound } ."])),
                        JSON,
                    ),
                    {},
                ),
                (
                    "P130",
                    [400],
                    (
                        "PUT",
                        "/admin/shapes",
                        "<x:s> a <http://www.w3.org/ns/shacl#NodeShape> .",
                        {"Content-Type": "text/turtle"},
                    ),
                    {},
                ),
                (
                    "P86",
                    [400, 403],
                    (
                        "GET",
                        "/sparql?query="
                        + quote(f"SELECT * {{ SERVICE <http://{self.w.nodes[0].address}/sparql> {{ ?s ?p ?o }} }}"),
                    ),
                    {},
                ),
                ("P135", [400], ("PUT", f"/datasets/d1{new}?graph=x:P2", ROW, NT), {}),
                ("P132", [404, 410], ("GET", "/datasets/d1/versions/0/triples"), {}),
                ("P138", [403], ("PUT", new + "?graph=x:P2", ROW, NT), {"token": self.confined}),
                ("P138", [403], ("POST", "/sparql", "DROP ALL", UPDATE), {"token": self.confined}),
                ("P141", [401], ("GET", ask), {"token": rng.choice([self.expired, self.foreign])}),
                ("P226", [403], ("GET", "/corrections"), {"token": self.reader_token}),
                ("P110", [403], ("GET", "/drafts"), {"token": self.reader_token}),
                ("P83", [403], ("DELETE", "/admin/nodes/0"), {"token": self.confined}),
            ]
        )
        self.probe(promise, wanted, *request, **named)

    def contents(self, rng):
        if old := [batch for batch, _ in self.recent[-40:] if batch.split("-")[0] in ("file", "post")]:
            if (answer := self.w.http("GET", f"/batches/{(batch := rng.choice(old))}/content"))["status"] not in (
                0,
                503,
            ):
                self.record.add(
                    "contents", t0=answer["t0"], batch=batch, status=answer["status"], rows=shorten(answer["text"])
                )

    def rival_ids(self, rng):
        """A draft that is never published."""
        name, batch = f"aside-{(n := next(self.numbers))}", f"/batches/aside-{n}?graph=x:K"
        if self.w.settle("PUT", f"{batch}&draft={name}", ROW, NT)["status"] in (200, 201):
            self.probe("P117", [409], "PUT", batch, ROW, NT)
            self.w.command("draft", "discard", name, "--if-changes", 2, "--patience", 30)
            self.probe("P273", [200], "GET", f"/drafts/{name}")
        self.w.settle("DELETE", f"/drafts/{name}")

    def named(self, rng):
        """The nodes keep a named version for four seconds."""
        path = f"/sparql?version={(version := self.latest)}&query=" + quote("ASK { ?s ?p ?o }")
        if (first := self.w.http("GET", path))["status"] == 200:
            time.sleep(2)
            again = self.w.http("GET", path)
            self.record.add("named", t0=first["t0"], version=version, status=again["status"], said=again["text"][:200])

    def at_rest(self):
        versions = [self.w.json("GET", "/versions/latest")["version"]]
        for words in (["run"], ["run", "--rebuild"]):
            self.w.command(*words), versions.append(self.w.json("GET", "/versions/latest")["version"])
        self.record.add("idle-runs", versions=versions)
        if self.w.settle("PUT", "/tags/last")["status"] == 200:
            self.probe("P123", [409], "POST", "/admin/purge")
            self.probe("P123", [200], "GET", "/versions/last")
