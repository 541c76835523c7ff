"""The clients. They record what they send and get, and judge nothing. Several write the same few rows of the same graphs at once.

A row is "graph subject predicate object" in short terms: `=` is owl:sameAs, `-` the unnamed graph, and BULK a block of BLOCK rows.
"""

import datetime
import hashlib
import itertools
import json
import random
import re
import socket
import threading
import time
import traceback
from collections import defaultdict
from contextlib import suppress
from urllib.parse import quote, urlencode

from search import files_with

SAME, BLOCK = "<http://www.w3.org/2002/07/owl#sameAs>", 1200
HEAD = "@prefix : <x:> . @prefix owl: <http://www.w3.org/2002/07/owl#> .\n{ ?x :type ?c . ?c :sub ?d } => { ?x :type ?d } .\n"
RULES = {
    "a.n3": HEAD
    + "{ ?x :part ?y . ?y :part ?z } => { ?x :part ?z } .\n{ ?x :key ?k . ?y :key ?k } => { ?x owl:sameAs ?y } .\n",
    "b.n3": HEAD + "{ ?x :part ?y } => { ?y :has ?x } .\n",
}
RULE_SETS = [["equality", "a.n3"], ["equality", "b.n3"], ["equality", "a.n3", "b.n3"], ["b.n3"]]
DATASETS = {"d1": ["A", "P1", "Q1"], "d2": ["B", "P2", "Q2"]}
QUADS, PLAIN, PEOPLE = ["Q1", "Q2", "Q3"], ["P1", "P2"], 12
GRAPHS = ["A", "B", *QUADS, *PLAIN]
JSON, NT, NQ, PATCH, UPDATE = (
    {"Content-Type": "application/" + it} for it in ("json", "n-triples", "n-quads", "rdf-patch", "sparql-update")
)


def term(short):
    return SAME if short == "=" else short if short[0] in '"_?' else f"<x:{short}>"


def lines(rows, quads=False):
    for row in rows:
        g, s, p, o = row.split()
        end = f" {term(g)} .\n" if quads and g != "-" else " .\n"
        yield (
            "".join(f"<x:b{n}> <x:bulk> {o}{end}" for n in range(BLOCK))
            if s == "BULK"
            else f"{term(s)} {term(p)} {term(o)}{end}"
        )


def pattern(rows):
    return " ".join(
        f"GRAPH {term(r.split()[0])} {{ {next(lines([r]))} }}" if r[0] != "-" else next(lines([r])) for r in rows
    )


def shorten(text, graph="-"):
    """Reads N-Triples, N-Quads or a patch. A row of a patch keeps its A or D in front. An incomplete block is called BROKEN."""
    rows, bulk = [], defaultdict(list)
    for line in (
        text.replace(SAME, "=").replace("<urn:tessera:unnamed>", "-").replace("<x:", "").replace(">", "").splitlines()
    ):
        words = line.split(" .")[0].split()
        code = words.pop(0) + " " if line[:2] in ("A ", "D ") else ""
        if len(words) in (3, 4):
            g = code + (words[3] if len(words) == 4 else graph)
            bulk[g, words[2]].append(words[0]) if words[1] == "bulk" else rows.append(
                f"{g} {words[0]} {words[1]} {words[2]}"
            )
        elif line:
            rows.append(f"? UNREADABLE line {line.replace(' ', '~')}")
    return rows + [
        f"{g} {'BULK' if len(s) == len(set(s)) == BLOCK else f'BROKEN{len(s)}'} bulk {value}"
        for (g, value), s in bulk.items()
    ]


def triple(rng):
    def t():
        return f"t{rng.randrange(9)}"

    return rng.choices(
        [
            f'{t()} val "{rng.randrange(3)}"',
            f"{t()} part {t()}",
            f"{t()} type C{rng.randrange(3)}",
            f"C{rng.randrange(3)} sub C{rng.randrange(4)}",
            f'{t()} key "{rng.randrange(6)}"',
            f"{t()} = {t()}",
        ],
        [20, 4, 4, 1, 0.8, 0.4],
    )[0]


class Clients:
    def __init__(self, world, seed, without):
        self.w, self.record, self.seed, self.without = world, world.record, seed, without
        self.numbers, self.stopped, self.threads = itertools.count(1), threading.Event(), []
        self.recent, self.sent, self.tags, self.latest, self.gone, self.backups, self.erased = (
            [],
            defaultdict(list),
            [],
            0,
            [],
            [],
            [],
        )
        self.canaries = []
        self.partner, self.etag, self.seen = (
            world.make_token("read", "partner", "--dataset", "d1"),
            None,
            ['- t0 val "0"'],
        )

    def does(self, what):
        return what not in self.without

    def begin(self, wait):
        self.w.json(
            "POST", "/admin/init", json.dumps({"nodes": len(self.w.nodes), "rules": self.rule_set(RULE_SETS[0])}), JSON
        )
        self.w.heal()
        for words in (
            ["admin", "archive", self.w.archive.path / "a"],
            *[["admin", "archive", "--wait"]] * wait,
            ["admin", "owns", "^<x:patient>"],
            ["dataset", "create", "d1", "--graphs", *(f"x:{g}" for g in DATASETS["d1"])],
        ):
            assert (done := self.w.command(*words))["code"] == 0, done

    def start(self):
        jobs = [
            ("publisher", 1.5),
            ("publisher", 1.5),
            ("curator", 0.8),
            ("curator", 0.8),
            ("curator", 0.8),
            ("counter", 1.5),
            ("counter", 1.5),
            ("withdrawer", 3),
            ("drafter", 2),
            ("drafter", 4),
            ("runner", 1),
            ("rules", 30),
            ("purger", 50),
            ("tagger", 15),
            ("setter", 3),
            ("datasets", 25),
            ("backup", 40),
            ("watcher", 0.3),
            ("follower", 0.5),
            ("reader", 0.3),
            ("reader", 0.3),
            ("lister", 1),
        ]
        for n, (name, pause) in enumerate(it for it in jobs if self.does(it[0])):
            self.threads.append(
                threading.Thread(
                    target=self.repeat,
                    args=(getattr(self, name), pause, random.Random(f"{self.seed}/{n}")),
                    daemon=True,
                )
            )
            self.threads[-1].start()

    def repeat(self, step, pause, rng):
        while not self.stopped.wait(rng.uniform(0, pause)):
            try:
                step(rng)
            except Exception:
                self.record.add("crash", said=traceback.format_exc())

    def stop(self, seconds):
        self.stopped.set()
        end = time.time() + seconds
        [it.join(max(0, end - time.time())) for it in self.threads]
        self.record.add("stopped", met=not any(it.is_alive() for it in self.threads))

    def rule_set(self, names):
        return [{"name": it, "text": RULES.get(it)} for it in names]

    # Writes

    def write(self, rng, meaning, method, path, body, headers, draft=None, **parameters):
        """One in ten gives up at the first 503 or silence. Some are repeated once more after their answer."""
        batch = f"{meaning['kind']}-{next(self.numbers)}"
        if path == "/batches/":
            path += batch
        else:
            headers = headers | {"Tessera-Batch": batch}
            parameters |= {"wait": "false"} if rng.random() < 0.4 and not draft else {}
        request = method, path + "?" + urlencode(parameters | ({"draft": draft} if draft else {})), body, headers
        self.record.add("intent", batch=batch, meaning=meaning, draft=draft, t0=self.record.now())
        answer = self.w.settle(*request, patience=0 if rng.random() < 0.1 and not draft else 240)
        self.outcome(batch, answer, draft)
        if answer["status"] in (200, 201, 202) and not draft:
            self.recent.append((batch, request))
        return batch if answer["status"] in (200, 201, 202) else None

    def outcome(self, batch, answer, draft=None, op="write"):
        ok = 200 <= answer["status"] < 300
        self.record.add(
            op,
            batch=batch,
            draft=draft,
            t0=answer["t0"],
            t1=answer["t1"],
            status=answer["status"],
            tries=answer["tries"],
            node=answer["node"],
            body=json.loads(answer["text"]) if ok and answer["text"] else None,
            said="" if ok else answer["text"][:600],
        )

    def canary(self):
        self.canaries.append(f"canary{next(self.numbers)}x")
        return self.canaries[-1]

    def content(self, rng, source):
        if self.sent[source] and rng.random() < 0.2:
            return rng.choice(self.sent[source][-3:])
        graphs = (
            [source]
            if source != "Q"
            else QUADS
            if rng.random() < 0.7 or not self.does("lacking")
            else rng.sample(QUADS, 2)
        )
        kept = [
            it
            for it in (self.sent[source] or [[]])[-1]
            if it.split()[0] in graphs and it.split()[1][0] in "tC" and " addr " not in it and rng.random() < 0.7
        ]
        rows = {*kept, *(f"{g} {triple(rng)}" for g in graphs for _ in range(3))}
        if source == "A":
            for n in range(4):
                zip_code = rng.choices("01", [4, 1])[0]
                tag = f"h{n}z{zip_code}"
                rows |= {f"A house{n} addr _:{tag}", f'A _:{tag} tag "{tag}"', f'A _:{tag} zip "{zip_code}"'}
            rows |= {
                row
                for n in range(PEOPLE)
                for row in (
                    f'A person{n}x val "{rng.randrange(2)}"',
                    f"A visit-person{n}x patient person{n}x",
                    f'A visit-person{n}x val "1"',
                )
            }
        rows.add(f'{graphs[-1]} note says "{self.canary()}"')
        if source in ("A", "Q") and self.does("bulk"):
            rows |= {f'{graphs[0]} BULK bulk "{next(self.numbers)}"'}
        self.sent[source].append(sorted(rows))
        return sorted(rows)

    def publisher(self, rng, draft=None):
        source, form = rng.choice("ABQ"), rng.choices(["http", "files", "parts", "patch"], [5, 1, 1, 2])[0]
        if form == "patch" and self.sent[source]:
            old = [it for it in self.sent[source][-1] if it.split()[1][0] in "tC"]
            steps = [[False, it] for it in rng.sample(old, min(2, len(old)))] + [
                [True, f"{source if source != 'Q' else rng.choice(QUADS)} {triple(rng)}"] for _ in range(2)
            ]
            if not self.does("same-triple"):
                steps = list({row.split(" ", 1)[1]: [adds, row] for adds, row in steps}.values())
            body = "".join("DA"[adds] + " " + next(lines([row], source == "Q")) for adds, row in steps)
            return self.write(
                rng,
                {"kind": "move-head", "source": source, "steps": steps},
                "PUT",
                "/batches/",
                body,
                PATCH,
                draft,
                source="Q" if source == "Q" else f"x:{source}",
            )
        rows, again = self.content(rng, source), rng.random() < 0.12 and self.does("again")
        meaning = {"kind": "release", "source": source, "rows": rows, "again": again}
        if form in ("http", "patch") or draft:
            where = {"source": "Q"} if source == "Q" else {"graph": f"x:{source}"}
            return self.write(
                rng,
                meaning,
                "PUT",
                "/batches/",
                "".join(lines(rows, source == "Q")),
                NQ if source == "Q" else NT,
                draft,
                replace="true",
                tenth="false",
                **where,
                **({"again": "true"} if again else {}),
            )
        batch, paths = f"release-{next(self.numbers)}", []
        for n, share in enumerate(
            (
                [it for it in rows if "_:" in it or "BULK" in it or " val " in it],
                [it for it in rows if not ("_:" in it or "BULK" in it)],
            )
        ):
            paths.append(self.w.scratch / f"{batch}-{n}.{'nq' if source == 'Q' else 'nt'}")
            paths[-1].write_text("".join(lines(share or rows, source == "Q")))
        words = [
            "ingest",
            "--replace",
            "--force",
            *(["--source", "Q"] if source == "Q" else ["--graph", f"x:{source}"]),
            *["--again"] * again,
        ]
        t0 = self.record.add("intent", batch=batch, meaning=meaning, draft=None, t0=self.record.now())["t0"]
        for _ in range(6):
            done = (
                [self.w.command(*words, "--id", batch, *paths)]
                if form == "files"
                else [self.w.command(*words, "--release", batch, "--part", f"{n}/2", paths[n]) for n in (0, 1)]
            )
            if not (waits := "not saved yet" in done[-1]["said"] and all("not saved yet" in it["said"] for it in done)):
                break
        status = (
            0
            if waits
            else 201
            if all(it["code"] == 0 for it in done)
            else 409
            if any(it["code"] == 2 for it in done)
            else 0
        )
        self.record.add(
            "write", batch=batch, draft=None, t0=t0, status=status, tries=2, body=None, said=done[-1]["said"], form=form
        )
        self.recent += [(batch, None)] * (status == 201)
        [it.unlink() for it in paths]

    def curator(self, rng, draft=None):
        g = rng.choice(GRAPHS)
        known = [it for it in self.seen if it.split()[1][0] in "tCp" and it.split()[0] in GRAPHS]

        def row(graph=None):
            return (
                rng.choice(own)
                if (own := [it for it in known if graph in (None, it.split()[0])]) and rng.random() < 0.6
                else f"{graph or rng.choice(GRAPHS)} {triple(rng)}"
            )

        kinds = {
            "data": 10,
            "patch": 6,
            "file": 3,
            "anywhere": 2,
            "where": 3,
            "zip": 1,
            "put": 1,
            "post": 2,
            "drop": 0.5,
            "copy": 1,
            "retry": 2,
            "bad": 0.5,
            "cut": 0.5,
            "erased": 0.5,
        }
        kinds = {
            k: v
            for k, v in kinds.items()
            if self.does(k) and (not draft or k in ("data", "patch", "file", "where", "post", "drop"))
        }
        kind = rng.choices(list(kinds), list(kinds.values()))[0]

        def update(meaning, text):
            return self.write(rng, {"kind": kind, **meaning}, "POST", "/sparql", text, UPDATE, draft)

        if kind == "data":
            out, into = (
                [row(g) for _ in range(rng.randrange(3))],
                [row(g) for _ in range(rng.randint(1, 2))] if rng.random() < 0.7 else [f"- {triple(rng)}"],
            )
            return update(
                {"steps": [[False, it] for it in out] + [[True, it] for it in into]},
                f"DELETE DATA {{ {pattern(out)} }} ; INSERT DATA {{ {pattern(into)} }}",
            )
        if kind == "patch":
            steps = [[rng.random() < 0.3, row()] for _ in range(rng.randint(1, 4))] + [
                [True, f'{g} note says "{self.canary()}"'] for _ in range(rng.random() < 0.2)
            ]
            steps += [[False, it] for it in self.seen if " says " in it and it[0] != "K" and rng.random() < 0.1]
            return self.write(
                rng,
                {"kind": kind, "steps": steps},
                "PUT",
                "/batches/",
                "".join("DA"[a] + " " + next(lines([r], True)) for a, r in steps),
                PATCH,
                draft,
            )
        if kind in ("file", "post", "put"):
            rows, edit = sorted({row(g) for _ in range(5 if kind == "put" else 2)}), rng.random() < 0.6
            meaning, body = (
                {"kind": kind, "graph": g, "steps": [[True, it] for it in rows], "edit": edit or kind != "file"},
                "".join(lines(rows)),
            )
            if kind == "file":
                return self.write(
                    rng,
                    meaning,
                    "PUT",
                    "/batches/",
                    body,
                    NT,
                    draft,
                    graph=f"x:{g}",
                    **({"edit": "true"} if edit else {}),
                )
            return self.write(rng, meaning, kind.upper(), "/store", body, NT, draft, graph=f"x:{g}")
        if kind == "anywhere":
            triples = [row().split(" ", 1)[1] for _ in range(3)]
            return update({"triples": triples}, f"DELETE DATA {{ {pattern(['- ' + it for it in triples])} }}")
        if kind == "where":
            s = f"t{rng.randrange(9)}"
            return update({"graph": g, "subject": s}, f"DELETE WHERE {{ GRAPH <x:{g}> {{ <x:{s}> ?p ?o }} }}")
        if kind == "zip":
            tag = f"h{rng.randrange(4)}z0"
            return update(
                {"tag": tag},
                f'DELETE {{ GRAPH <x:A> {{ ?b <x:zip> ?z }} }} WHERE {{ GRAPH <x:A> {{ ?b <x:tag> "{tag}" ; <x:zip> ?z }} }}',
            )
        if kind == "drop":
            return update({"graph": g}, f"{rng.choice(['DROP', 'CLEAR'])} GRAPH <x:{g}>")
        if kind == "copy":
            verb, origin = (
                rng.choice(["COPY", "MOVE", "ADD"]),
                rng.choice([it for it in ("B", *["Q3"] * self.does("move-quads"), *PLAIN) if it != g]),
            )
            return update({"verb": verb, "origin": origin, "graph": g}, f"{verb} <x:{origin}> TO <x:{g}>")
        if kind == "bad":
            return self.write(
                rng, {"kind": "bad"}, "PUT", "/batches/", '<x:t0> <x:val> "bad" .\n<x:t0> <x:val> .\n', NT, graph="x:P1"
            )
        if kind == "erased" and self.erased:
            steps = [[True, f'{g} {rng.choice(["", "visit-"])}{rng.choice(self.erased)} val "2"']]
            return update({"kind": "data", "steps": steps}, f"INSERT DATA {{ {pattern([steps[0][1]])} }}")
        if kind == "cut":  # Nobody intends it, so it must be in no list.
            with suppress(OSError), socket.create_connection((rng.choice(self.w.nodes).host, 7400), 2) as connection:
                connection.sendall(
                    f"PUT /batches/cut-{next(self.numbers)}?graph=x:B&{rng.choice(['edit=true', 'replace=true&tenth=false'])} HTTP/1.1\r\nHost: 10.9.0.10\r\nAuthorization: Bearer {self.w.token}\r\n"
                    "Content-Type: application/n-triples\r\nContent-Length: 999\r\n\r\n<x:t0> <x:val> <x:cut> .\n".encode()
                )
                self.record.add("cut")
        if kind == "retry" and (old := [it for it in self.recent[-rng.choice([20, 2000]) :] if it[1]]):
            batch, request = rng.choice(old)
            if request[1].startswith("/batches/") and request[3] == NT and rng.random() < 0.5:
                return self.outcome(
                    batch, self.w.settle(*request[:2], request[2] + "<x:t0> <x:val> <x:other> .\n", NT), op="clash"
                )
            self.outcome(batch, self.w.settle(*request), op="retry")

    def counter(self, rng):
        """Reads the closure. With If-Match, half of the time."""
        text = "DELETE { GRAPH <x:N> { <x:n> <x:count> ?old } } INSERT { GRAPH <x:N> { <x:n> <x:count> ?new } } WHERE { OPTIONAL { <x:n> <x:count> ?old } BIND (STR(COALESCE(<http://www.w3.org/2001/XMLSchema#integer>(?old), 0) + 1) AS ?new) }"
        if rng.random() < 0.5:
            self.write(rng, {"kind": "count"}, "POST", "/sparql", text, UPDATE)
        elif rng.random() < 0.5:
            c = f"C{rng.randrange(4)}"
            self.write(
                rng,
                {"kind": "infer", "class": c},
                "POST",
                "/sparql",
                f"DELETE {{ GRAPH <x:M> {{ ?y <x:was> ?z }} }} INSERT {{ GRAPH <x:M> {{ <x:m> <x:was> ?n }} }} WHERE {{ {{ GRAPH <x:M> {{ ?y <x:was> ?z }} }} UNION {{ {{ SELECT (STR(COUNT(*)) AS ?n) {{ ?x <x:type> <x:{c}> }} }} }} }}",
                UPDATE,
            )
        else:
            version = self.latest
            self.write(
                rng, {"kind": "count", "if": version}, "POST", "/sparql", text, UPDATE | {"If-Match": f'"{version}"'}
            )

    def withdrawer(self, rng, draft=None):
        if old := [it[0] for it in self.recent[-25:] if it[0].split("-")[0] not in ("count", "infer")]:
            batch, path = rng.choice(old), rng.choice(["/batches/", "/batches/", "/corrections/"])
            self.record.add("intent-to-withdraw", batch=batch, draft=draft, t0=self.record.now())
            self.outcome(
                batch, self.w.settle("DELETE", path + batch + f"?draft={draft}" * bool(draft)), draft, "withdraw"
            )

    def drafter(self, rng):
        name, steps = (
            f"draft-{next(self.numbers)}",
            [self.publisher, self.curator, self.curator]
            + [self.withdrawer] * (rng.random() < 0.3 and self.does("withdrawer")),
        )
        for _ in range(rng.randint(1, 3)):
            rng.choice(steps)(rng, name)
        time.sleep(rng.choice([0, 0, 2]))
        if not (draft := self.w.json("GET", f"/drafts/{name}")):
            return
        self.read(rng, rng.choice(["asserted", "expanded"]), draft=name)
        if rng.random() < 0.85:
            force = rng.random() < 0.2
            answer = self.w.settle(
                "POST", f"/drafts/{name}/publish?id={draft['id']}" + "&force=true" * force, timeout=30
            )
            self.outcome(None, answer, name, "force" if force else "publish")
            if answer["status"] == 200:
                return
        self.outcome(None, self.w.settle("DELETE", f"/drafts/{name}?id={draft['id']}"), name, "discard")

    def runner(self, rng):
        rebuild = rng.random() < 0.04
        if (asked := self.w.settle("POST", "/runs" + "?rebuild=true" * rebuild))["status"] == 202:
            run, cancel = json.loads(asked["text"])["run"], None
            if rng.random() < 0.05 and self.does("cancel"):
                self.record.add("intent-to-cancel", run=run)
                cancel = self.w.settle("DELETE", f"/runs/{run}")["status"]
            while (
                (report := self.w.json("GET", f"/runs/{run}?wait_ms=5000"))
                and report["state"] == "running"
                and not self.stopped.is_set()
            ):
                pass
            if report:
                self.record.add(
                    "run",
                    t0=asked["t0"],
                    run=run,
                    cancel=cancel,
                    **{k: report.get(k) for k in ("state", "version", "error", "attempts")},
                )

    # Operators

    def rules(self, rng):
        names = rng.choices(RULE_SETS, [3, 2, 2, 1])[0]
        answer = self.w.settle("PUT", "/admin/rules", json.dumps(self.rule_set(names)), JSON)
        self.record.add("rules", t0=answer["t0"], names=names, status=answer["status"])

    def purger(self, rng):
        left = [it for it in (f"person{n}x" for n in range(PEOPLE - 2)) if it not in self.erased]
        if left and rng.random() < 0.6 and self.does("erase"):
            self.erased.append(word := rng.choice(left))
            purges = rng.random() < 0.7
            self.record.add("intent-to-erase", word=word, t0=self.record.now())
            done = self.w.command("erase", "--yes", "--grace=0s" if purges else "--no-purge", f"<x:{word}>")
            self.record.add("erase", t0=done["t0"], word=word, purges=purges, code=done["code"], said=done["said"])
            if not purges:
                self.gone_at_next_purge = [*getattr(self, "gone_at_next_purge", []), *[word] * (done["code"] == 0)]
                return
        else:
            word = self.canary()
            for adds in (True, False):
                rows = [f'K note says "{word}"']
                while (
                    not self.write(
                        rng,
                        {"kind": "patch", "steps": [[adds, rows[0]]]},
                        "PUT",
                        "/batches/",
                        "DA"[adds] + " " + next(lines(rows, True)),
                        PATCH,
                    )
                    and not self.stopped.is_set()
                ):
                    pass
            done, word = self.w.command("admin", "purge", "--drop-tags" if rng.random() < 0.3 else "--keep-tags"), None
        self.record.add("purge", t0=done["t0"], code=done["code"], said=done["said"], words=done["words"])
        if done["code"] == 0:
            self.gone += [word] * bool(word) + getattr(self, "gone_at_next_purge", [])
            self.gone_at_next_purge, node = [], rng.choice(self.w.nodes)
            with node.busy:
                if self.gone and self.w.http("GET", "/readyz", node=node, timeout=2)["status"] == 200:
                    self.search("a ready node", node.data, self.gone)

    def search(self, place, folder, words):
        t0, found = self.record.now(), files_with(folder, words) if words else []
        self.record.add("search", t0=t0, place=place, folder=folder.parent.name, words=list(words), found=found)

    def tagger(self, rng):
        if len(self.tags) >= 2:
            name = self.tags.pop(0)
            self.record.add("intent-to-untag", tag=name, t0=self.record.now())
            self.w.settle("DELETE", f"/tags/{name}")
        name, version = f"tag{next(self.numbers)}", self.latest
        answer = self.w.settle("PUT", f"/tags/{name}?version={version}")
        self.record.add(
            "tag", t0=answer["t0"], tag=name, version=version, status=answer["status"], said=answer["text"][:300]
        )
        self.tags += [name] * (answer["status"] == 200)

    SETTINGS = {
        "protected": "/admin/protected",
        "expected": "/admin/expectations",
        "revoked": "/admin/revoked",
        "changes": "/status",
    }

    def setter(self, rng):
        """Each setting is a register of a rising number."""
        name, n = rng.choice(list(self.SETTINGS)), next(self.numbers)
        request = {
            "protected": ("PUT", "/admin/protected", json.dumps([f"x:unused{n}"]), JSON),
            "revoked": ("PUT", f"/admin/revoked/guest{n}"),
            "expected": ("PATCH", "/admin/expectations", json.dumps({"x:unused": {"every_seconds": 10**6 + n}}), JSON),
            "changes": ("PUT", "/admin/changes-kept", str(10**6 + n), JSON),
        }[name]
        if name == "protected" and not self.does("protect"):
            return
        answer = self.w.settle(*request, patience=0 if rng.random() < 0.3 else 240)
        self.record.add("set", t0=answer["t0"], name=name, value=n, status=answer["status"])
        if name == "revoked" and answer["status"] == 200:
            token = self.w.make_token("write", f"guest{n}")
            for node in self.w.nodes:
                self.record.add(
                    "intrusion",
                    status=self.w.http("GET", "/versions/latest", node=node, token=token, timeout=2)["status"],
                )
        self.get_setting(rng.choice(list(self.SETTINGS)))
        for promise, status, path, token in (
            ("P177", 200, "/metrics", None),
            ("P83", 401, "/status", "none"),
            ("P83 P137", 403, "/tags", self.partner),
        ):
            self.record.add(
                "probe",
                promise=promise,
                wanted=status,
                status=self.w.http("GET", path, token=token, timeout=2)["status"],
            )

    def get_setting(self, name, **more):
        if (answer := self.w.settle("GET", self.SETTINGS[name], patience=20))["status"] == 200:
            found = re.findall(
                {
                    "protected": r"unused(\d+)",
                    "revoked": r"guest(\d+)",
                    "expected": r'every_seconds":1(\d{6})',
                    "changes": r'changes_kept_seconds":1(\d{6})',
                }[name],
                answer["text"],
            )
            self.record.add("get", t0=answer["t0"], name=name, value=max(map(int, found), default=0), **more)

    def datasets(self, rng):
        self.w.settle(
            "PUT",
            "/admin/datasets/d2",
            json.dumps({"graphs": [f"x:{g}" for g in DATASETS["d2"]], "rules": self.rule_set(RULE_SETS[2])}),
            JSON,
        )
        self.stopped.wait(rng.uniform(5, 40))
        self.w.settle("DELETE", "/admin/datasets/d2")

    def backup(self, rng):
        gone, folder = list(self.gone), self.w.scratch / f"backup{next(self.numbers)}"
        done = self.w.command("backup", folder)
        self.record.add("backup", t0=done["t0"], code=done["code"], said=done["said"])
        if done["code"] == 0:
            self.backups.append((folder, done["t0"]))
            self.search("a later backup", folder, gone)

    # Reads

    def read(self, rng, form, version="latest", dataset=None, draft=None, since=None, at=None, **more):
        path = (
            f"/datasets/{dataset}" * bool(dataset)
            + f"/versions/{version}/{'triples' if since is None else 'changes'}?form={form}"
        )
        path += f"&draft={draft}" * bool(draft) + f"&since={since}" * (since is not None) + f"&at={at}" * bool(at)
        answer = self.w.http("GET", path, token=self.partner if dataset == "d1" and rng.random() < 0.5 else None)
        return self.note(
            answer,
            lambda: shorten(answer["text"]),
            form=form,
            asked=version,
            dataset=dataset,
            draft=draft,
            since=since,
            at=at,
            **more,
        )

    def note(self, answer, parse, **fields):
        event = {
            "t0": answer["t0"],
            "t1": answer["t1"],
            "node": answer["node"],
            "status": answer["status"],
            "asked": "latest",
            **fields,
        }
        rows = None
        if answer["status"] == 200:
            rows = parse()
            event |= {
                "version": int(answer["headers"].get("tessera-version", -1)),
                "content": self.record.keep(rows),
                "redacted": "tessera-redacted" in answer["headers"],
            }
            self.latest = max(self.latest, event["version"])
        elif answer["status"] in (304, 404) and "tessera-version" in answer["headers"]:
            event["version"] = int(answer["headers"]["tessera-version"])
        if answer["status"] not in (0, 503):
            self.record.add("read", said=answer["text"][:300] * (answer["status"] != 200), **event)
        return rows

    def watcher(self, rng):
        self.seen = self.read(rng, "asserted") or self.seen

    def follower(self, rng):
        since = getattr(self, "followed", self.latest)
        answer = self.w.http("GET", f"/versions/latest/changes?since={since}&wait=2")
        self.note(answer, lambda: shorten(answer["text"]), form="expanded", since=since)
        self.followed = (
            int(answer["headers"]["tessera-version"])
            if answer["status"] == 200
            else self.latest
            if answer["status"] == 410
            else since
        )

    def reader(self, rng):
        what, form = (
            rng.choice(
                ["latest", "pinned", "tag", "dataset", "changes", "changes", "store", "query", "query", "at", "explain"]
            ),
            rng.choice(["expanded", "canonical", "asserted", "inferred"]),
        )

        def near():
            return max(0, self.latest - rng.choice([0, 1, 1, 2, 5, 40]))

        if what == "latest":
            self.read(rng, form)
        elif what == "pinned":
            self.read(rng, form, near())
        elif what == "tag" and self.tags:
            self.read(rng, form, rng.choice(self.tags))
        elif what == "dataset":
            self.read(rng, form, dataset=rng.choice(list(DATASETS)), since=rng.choice([None, near()]))
        elif what == "changes":
            self.read(rng, form, rng.choice(["latest", near()]), since=near())
        elif what == "at":
            self.read(
                rng,
                form,
                at=datetime.datetime.fromtimestamp(time.time() - rng.uniform(0.2, 3), datetime.UTC)
                .isoformat(timespec="milliseconds")
                .replace("+00:00", "Z"),
            )
        elif what == "store":
            g = rng.choice(GRAPHS)
            answer = self.w.http("GET", f"/store?graph=x:{g}", headers={"Accept": "application/n-triples"})
            self.note(answer, lambda: shorten(answer["text"], g), form="store", graph=g)
        elif what == "query":
            form = rng.choice(["expanded", "canonical", "triples", "named"])
            text = "SELECT ?s ?p ?o ?g { GRAPH ?g { ?s ?p ?o } }" if form == "named" else "SELECT ?s ?p ?o { ?s ?p ?o }"
            etag = self.etag if rng.random() < 0.3 else None
            answer = self.w.http(
                "GET",
                "/sparql?query="
                + quote(text)
                + {"canonical": "&same-as=canonical", "triples": "&infer=false"}.get(form, ""),
                headers={"Accept": "text/tab-separated-values"} | ({"If-None-Match": etag[0]} if etag else {}),
            )
            self.note(
                answer,
                lambda: shorten(answer["text"].split("\n", 1)[1]),
                form=form,
                query=True,
                order=hashlib.sha1(answer["text"].encode()).hexdigest()[:12],
                etag_of=etag and etag[1],
            )
            if answer["status"] == 200 and "etag" in answer["headers"]:
                self.etag = answer["headers"]["etag"], int(answer["headers"]["tessera-version"])
        elif what == "explain":
            fact, version = triple(rng), self.latest
            answer = self.w.http(
                "GET",
                f"/explain?version={version}&" + urlencode(dict(zip("spo", map(term, fact.split()), strict=False))),
            )

            def leaves(it):
                return (
                    [leaf for p in it["premises"] for leaf in leaves(p)]
                    if "premises" in it
                    else [f"{(g or 'x:-')[2:]} {shorten(it['triple'])[0][2:]}" for g in it.get("graphs", [])]
                )

            if answer["status"] in (200, 404):
                self.record.add(
                    "proof",
                    fact=fact,
                    version=version,
                    status=answer["status"],
                    said=answer["text"][:200],
                    leaves=leaves(json.loads(answer["text"])) if answer["status"] == 200 else [],
                )

    def lister(self, rng):
        before = self.w.http("GET", "/versions/latest")
        if before["status"] != 200:
            return
        self.record.add("version", t0=before["t0"], latest=True, body=json.loads(before["text"]))
        what = rng.choice(["corrections", "corrections", "graphs", "status", "sources"])
        answer, after = self.w.http("GET", f"/{what}"), self.w.http("GET", "/versions/latest")
        if answer["status"] == after["status"] == 200:
            body = json.loads(answer["text"])
            body = {
                "status": lambda: {k: body[k] for k in ("version", "triples")},
                "corrections": lambda: body["corrections"],
                "graphs": lambda: {
                    "version": body["version"],
                    "sizes": {(it["graph"] or "x:-")[2:]: it["triples"] for it in body["graphs"]},
                },
                "sources": lambda: {it["source"].removeprefix("x:"): it["head"]["batch"] for it in body},
            }[what]()
            self.record.add(
                what,
                t0=answer["t0"],
                t1=answer["t1"],
                low=json.loads(before["text"])["version"],
                high=json.loads(after["text"])["version"],
                body=body,
            )

    def take_stock(self, name, **more):
        """All batches and records as this cluster tells them, and its latest version."""
        last = self.w.json("GET", "/versions/latest", patience=90)["version"]
        versions = [self.w.json("GET", f"/versions/{n}") for n in range(last + 1)]
        exports = {
            form: self.record.keep(shorten(self.w.settle("GET", f"/versions/{last}/triples?form={form}")["text"]))
            for form in ("asserted", "expanded")
        }
        verified = self.w.command("verify")
        for setting in self.SETTINGS:
            self.get_setting(setting, stock=name, since=more.get("since"))
        self.record.add(
            "stock",
            name=name,
            versions=versions,
            batches=self.w.json("GET", "/batches?limit=1000000"),
            exports=exports,
            verified=verified["code"],
            said=verified["said"],
            **more,
        )
        return last
