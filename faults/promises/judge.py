#!/usr/bin/env python3
"""Holds records against the promises: judge.py OUT... It exits with 1 if one is broken."""

import bisect
import itertools
import json
import math
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

from clients import DATASETS, RULE_SETS
from model import State, changes, closure, view, weight

PERSON, OK = re.compile(r"person\d+x"), (200, 201, 202)
# Each refusal that a client may get, by the kind of its request.
CAUSES = {
    "bad": "The object of a triple",
    "file": "belongs to a source|blocked",
    "count": "is not the latest with every|cancelled",
    "copy": "holds nothing|is empty|cancelled|blocked",
    "move-head": "no source|no release|does not own|not own|belongs to|whole release|blocked",
    "release": "$^",
    "withdraw": "only the latest release|is no correction|withdraw it$|purge|has no source|blocked|erasure|can no longer be withdrawn",
    "publish": "has not seen|another effect|conflict|purge|blocked|only the latest release|belongs to a source|cancelled|can no longer be withdrawn",
    "force": "has not seen|purge|blocked|only the latest release|cancelled|can no longer be withdrawn",
}


class Line:
    """One reading of the history so far."""

    def __init__(self, other=None):
        self.log, self.out, self.states, self.faults, self.cost = (
            (list(other.log), set(other.out), dict(other.states), list(other.faults), other.cost)
            if other
            else ([], set(), {0: State()}, [], 0)
        )
        self.state = State(other and other.state)

    def withdraw(self, batch):
        self.out.add(batch)
        self.state = replay(self.log, self.out)


def replay(log, out):
    state = State()
    [state.apply(batch, effect) for batch, effect in log if batch not in out]
    return state


class Judge:
    def __init__(self, events):
        self.of, self.checks, self.broken = defaultdict(list), Counter(), []
        [self.of[it["op"]].append(it) for it in events]
        self.raw = {it["key"]: it["rows"] for it in self.of["content"]}
        tags = {
            w[-3]: "_:" + w[-1][1:-1] for rows in self.raw.values() for it in rows if (w := it.split())[-2] == "tag"
        }

        def name(word):
            return tags.get(word) or "_:" + word.rsplit("_", 1)[1] if word.startswith("_:") else word

        self.name = lambda row: " ".join(map(name, row.split())) if "_:" in row else row
        self.rows = {key: [self.name(it) for it in rows] for key, rows in self.raw.items()}
        for it in self.of["write"]:
            it["status"] = (
                0
                if "not saved yet" in it["said"]
                else 201
                if it.get("form") == "parts" and "was saved before" in it["said"]
                else it["status"]
            )
        self.intents, self.writes = ({it["batch"]: it for it in self.of[op]} for op in ("intent", "write"))
        self.reads = [it for it in self.of["read"] if it["status"] == 200]
        latest = [it for it in self.reads if it["asked"] == "latest" and not it.get("at") and not it.get("draft")]
        self.latest = sorted(
            [(it["t0"], it["t1"], it["version"]) for it in latest]
            + [(it["t0"], it["t1"], it["body"]["version"]) for it in self.of["version"] + self.of["status"]]
        )
        seen = [it[1:] for it in self.latest] + [
            (it["t1"], it["version"])
            for it in self.reads + self.of["run"]
            if it.get("state", "published") == "published"
        ]
        seen += [
            (it["t1"], it["body"]["version"])
            for it in self.of["write"] + self.of["publish"]
            if it["body"] and not (it["draft"] and it["batch"]) and ("added" in it["body"] or not it["batch"])
        ]
        self.seen_times, self.seen_max = (
            [it[0] for it in sorted(seen)],
            list(itertools.accumulate((it[1] for it in sorted(seen)), max)),
        )
        self.later_min = list(itertools.accumulate((it[2] for it in reversed(self.latest)), min))[::-1]
        ended = {it["word"]: it for it in self.of["erase"] if it["code"] == 0}
        self.erasures = [
            (
                it["word"],
                it["t0"],
                ended.get(it["word"], {}).get("t1", math.inf),
                ended.get(it["word"], {}).get("purges"),
            )
            for it in self.of["intent-to-erase"]
        ]
        self.purges = [
            it for it in self.of["command"] if it["words"][0] == "erase" or it["words"][:2] == ["admin", "purge"]
        ]

    def seen_before(self, time):
        return self.seen_max[n - 1] if (n := bisect.bisect_left(self.seen_times, time)) else 0

    def seen_after(self, time):
        return self.later_min[n] if (n := bisect.bisect_right(self.latest, (time,))) < len(self.latest) else math.inf

    def expect(self, promises, holds, what, event=None):
        self.checks[promises] += 1
        if not holds:
            self.broken.append((promises, what() if callable(what) else what, event))

    def people(self, version, t0=0, t1=math.inf):
        """Who must be missing from a version that is read then, and who may be."""
        gone, fading = set(), set()
        for word, begin, end, purges in self.erasures:
            if (purges and end < t0) or version >= self.seen_after(end):
                gone.add(word)
            elif begin < t1 and (version > self.seen_before(begin) or t0):
                fading.add(word)
        return gone, fading

    def without(self, rows, people):
        return frozenset(it for it in rows if not (people and (found := PERSON.search(it)) and found[0] in people))

    def differs(self, expected, key, gone, fading):
        got = Counter(it for it in self.rows[key] if self.without([it], fading))
        expected = Counter(self.without(expected, gone | fading))
        return got != expected and f"missing {sorted(expected - got)[:6]}, extra {sorted(got - expected)[:6]}"

    def wrong(self, read, states, state=None):
        v, dataset, since = read["version"], read.get("dataset"), read.get("since")

        def rules(v):
            return tuple(RULE_SETS[2]) if dataset == "d2" else self.rules[v]

        def rows(it):
            return frozenset(row for row in it.asserted() if not dataset or row.split()[0] in DATASETS[dataset])

        gone, fading = self.people(v, read["t0"], read["t1"])
        if since is None:
            return self.differs(
                view(rows(state or states[v]), rules(v), read["form"], read.get("graph")), read["content"], gone, fading
            )
        before, unsure = self.people(since, read["t0"], read["t1"])
        old, new = self.without(rows(states[since]), before), self.without(rows(states[v]), gone)
        relabelled = {
            it
            for it in self.rows[read["content"]]
            if "_:" in it and "AD"[it[0] == "A"] + it[1:] in self.rows[read["content"]]
        }
        return self.differs(
            changes(old, rules(since), new, rules(v), read["form"]) | relabelled,
            read["content"],
            set(),
            fading | unsure,
        )

    def follow_the_order(self, stock):
        """A withdrawal has no place among the batches of its version, so each that real time allows is tried."""
        listed, reads = defaultdict(list), defaultdict(list)
        [listed[it["version"]].append(it) for it in self.order]
        [
            reads[it["version"]].append(it)
            for it in self.reads
            if it["form"] in ("asserted", "named", "expanded") and not it.get("draft") and it.get("since") is None
        ]
        asked, lines, self.heads_around = defaultdict(list), [Line()], defaultdict(set)
        [asked[it["batch"]].append(it) for it in self.of["withdraw"] if it["status"] in (0, 202, 503)]
        for v, record in enumerate(stock["versions"][1:], 1):
            batches, places = listed[v], []
            for batch in record["withdrawn"]:
                t0, t1 = (
                    (min(it["t0"] for it in asked[batch]), max(it["t1"] for it in asked[batch]))
                    if asked[batch] and "from_draft" not in record
                    else (0, math.inf)
                )
                if "from_draft" in record and (
                    own := [it for it in asked[batch] if it["draft"] == record["from_draft"]["draft"]]
                ):
                    t0, t1 = own[0]["t0"], own[0]["t1"]
                known = [(n, self.writes[it["batch"]]) for n, it in enumerate(batches) if it["batch"] in self.writes]
                low = max(
                    [n + 1 for n, it in known if it["batch"] == batch or (it["status"] in OK and it["t1"] < t0)],
                    default=0,
                )
                places.append(
                    [
                        (n, batch)
                        for n in range(
                            low, max(low, min([n for n, it in known if it["t0"] > t1], default=len(batches))) + 1
                        )
                    ]
                )
            grown = []
            for line, chosen in itertools.product(lines, itertools.islice(itertools.product(*places), 24)):
                these = [Line(line)]
                for n in range(len(batches) + 1):
                    [it.withdraw(batch) for at, batch in chosen if at == n for it in these]
                    if n < len(batches):
                        these = [new for it in these for new in self.step(it, batches[n], v)][:8]
                    self.heads_around[v] |= {head for it in these for head in it.state.head_id.items()}
                grown += these
            distinct = {}
            for line in grown:
                line.states[v] = State(line.state)
                line.cost += 1000 * sum(
                    bool(self.wrong(it, line.states))
                    for it in {(it["content"], it.get("dataset")): it for it in reads[v]}.values()
                )
            for line in sorted(grown, key=lambda it: it.cost):
                distinct.setdefault(tuple(line.log[-80:]), line)
            lines = [it for it in distinct.values() if it.cost < min(it.cost for it in grown) + 500][:10]
        return lines[0]

    def step(self, line, listed, v):
        batch, state = listed["batch"], line.state
        if batch not in self.intents:
            return [line]
        m, write, lines = self.intents[batch]["meaning"], self.writes.get(batch, {}), []
        gone, fading = self.people(v - 1, self.intents[batch]["t0"], write.get("t1", math.inf))
        rules = dict.fromkeys([self.rules[v], self.rules[v - 1]])
        effects, drafted = state.effects(m, rules, bool(self.intents[batch]["draft"])), self.intents[batch]["draft"]
        seen = self.seen_before(self.intents[batch]["t0"])
        if (
            drafted and self.records[v].get("from_draft", {}).get("forced") and m["kind"] == "where"
        ):  # It keeps the effect that it had on its base.
            effects = list(
                dict.fromkeys(
                    [
                        line.states[n].effects(m, rules)[0]
                        for n in sorted(range(max(0, seen - 6), v), key=lambda n: abs(n - seen))
                    ]
                    + effects
                )
            )
        notes = []
        if m["kind"] in ("release", "move-head") and listed["kind"] != "replace":
            # A purge takes masked rows out of the head. And a release that came at the same time may stand before this empty batch.
            heads = [state] + [line.states[v - 1]] * (
                self.writes.get(state.head_id.get(m["source"]), {}).get("t1", 0) > self.intents[batch]["t0"]
            )
            heads += [line.states[v - 2]] if "from_draft" in self.records[v - 1] else []
            heads += (
                [line.states[n] for n in range(seen, min(v, self.seen_after(write.get("t1", 0)) + 1))]
                if drafted
                else []
            )
            masked = {row for it in heads for edits in it.edits.values() for row in edits} if self.purges else set()
            same = min(
                (self.without(effects[0][0][2] ^ it.head(m["source"]), gone | fading) - masked for it in heads), key=len
            )
            notes.append(
                (
                    "P195 P197",
                    not same,
                    f"{batch} was taken for the same release again, but differs from the head in {sorted(same)[:4]}",
                )
            )
            effects = [()]
        if m["kind"] == "file" and not m["edit"]:
            notes.append(("P200", not state.heads.get(m["graph"]), f"{batch} is a plain file in a source's graph"))
        if "if" in m:
            notes.append(
                (
                    "P45",
                    listed is next(it for it in self.order if it["version"] > m["if"])
                    and not any(it["withdrawn"] for it in self.records[m["if"] + 1 : v]),
                    f"{batch} was saved although version {m['if']} lacked something",
                )
            )
        for cost, effect in enumerate(effects):
            new = Line(line) if len(effects) > 1 else line
            before, own = new.state.asserted(), list(notes)
            new.state.apply(batch, effect), new.log.append((batch, effect))
            if "added" in (body := write.get("body") or {}) and not drafted and not self.records[v]["withdrawn"]:
                after = new.state.asserted()
                came, went = self.without(after - before, gone), self.without(before - after, gone)
                if self.without(came | went, fading) == came | went:
                    counts = weight(came), weight(went)
                    own.append(
                        (
                            "P44",
                            counts == (body["added"], body["deleted"]),
                            f"{batch} added and deleted {counts}, but says {body}: +{sorted(came)[:5]} -{sorted(went)[:5]}",
                        )
                    )
            new.faults += own
            new.cost += cost + 600 * sum(not it[1] for it in own)
            lines.append(new)
        return lines

    def judge(self):
        of, expect = self.of, self.expect
        for it in of["crash"]:
            expect("the check itself", False, it["said"])
        if of["scenes"]:
            self.operations_work()
            return self
        for it in of["http"]:
            if it["status"] >= 400:
                expect(
                    "P58",
                    it["status"] in (400, 401, 403, 404, 409, 410, 412, 503)
                    and it["is_problem"]
                    and (it["retry"] or it["status"] != 503),
                    "an undocumented answer",
                    it,
                )
        for it in of["exit"]:
            expect("P59", it["killed"], "a node has ended by itself", it)
        for it in of["sigterm"]:
            expect("P59 P260", it["ended"] and it["t1"] - it["t0"] < 15, "a node does not end on SIGTERM", it)
        for it in of["heal"] + of["stopped"]:
            expect("P26 P60 P62 P67 P68 P254", it["met"], "the cluster does not heal", it)
        for it in of["last-run"] + of["erase"] + of["purge"] + of["backup"]:
            expect(
                {"erase": "P99 P285", "purge": "P280", "backup": "P295"}.get(it["op"], "P60"),
                it["code"] == 0 or "cancelled" in it["said"] or "no batch has a triple" in it["said"],
                f"{it['op']} fails",
                it,
            )
        for it in of["search"]:
            expect(
                {"control": "the check itself", "a ready node": "P73 P75", "the archive": "P152"}.get(
                    it["place"], "P74"
                ),
                bool(it["found"]) == (it["place"] == "control" and bool(it["words"])),
                f"{it['place']} has an erased word",
                it,
            )
        for it in of["intrusion"]:
            expect("P140", it["status"] in (0, 401, 503), "a revoked token is accepted", it)
        for it in of["probe"]:
            expect(
                it["promise"],
                it["status"] in (0, it["wanted"]) or it["status"] == 503 and it["wanted"] != 200,
                "a probe gets another status",
                it,
            )
        for it in of["clash"]:
            expect("P21", it["status"] in (0, 409, 503), "other content is taken under a used id", it)
        self.operations_work(), self.probes_are_answered()
        orders = {}
        for it in (it for it in self.reads if "order" in it):
            if (first := orders.setdefault((it["version"], it["form"]), it)) is not it:
                expect("P166", first["order"] == it["order"], "the rows have another order", it)
        for t0, _t1, version in self.latest:
            expect(
                "P27 P43 P56",
                version >= self.seen_before(t0),
                f"version {version} at {t0} follows {self.seen_before(t0)}",
            )
        for it in of["get"]:
            sets = [s for s in of["set"] if s["name"] == it["name"]]
            least = max(
                [s["value"] for s in sets if s["status"] == 200 and s["t1"] < (it.get("since") or it["t0"])], default=0
            )
            expect(
                "P145 P93",
                it["value"] >= least and it["value"] in (0, *(s["value"] for s in sets)),
                f"a setting is {it['value']} after {least}",
                it,
            )
        for it in of["unrestored"]:
            expect("P78 P82 P150", False, f"the {it['name']} cannot be restored", it)
        final = next((it for it in of["stock"] if it["name"] == "final"), None)
        expect("P60", final, "the last records could not be read")
        if final:
            self.order, self.records = sorted(final["batches"], key=lambda it: it["sequence"]), final["versions"]
            self.place, self.rules = {it["batch"]: it for it in self.order}, [tuple(it["rules"]) for it in self.records]
            self.line = self.follow_the_order(final)
            [expect(*it) for it in self.line.faults]
            (
                self.writes_stand(),
                self.drafts_are_whole(),
                self.reads_are_exact(),
                self.lists_are_true(),
                self.restores_are_whole(),
                self.contents_stay(),
            )
        return self

    def operations_work(self):
        of, expect = self.of, self.expect
        for it in of["awaited"]:
            expect(it["promise"], it["met"], f"it is not so that {it['what']}", it)
        for it in of["members"]:
            expect(
                "P41 P70 P108",
                sorted([n["address"], n["machine"], n["zone"]] for n in it["nodes"]) == it["wanted"],
                "the status has other members",
                it,
            )
            expect(
                "P109",
                it["batch_copies"] == min(3, len(it["wanted"])) and it["segment_copies"] >= min(2, len(it["wanted"])),
                "the numbers of copies have fallen",
                it,
            )
            votes = Counter(n["zone"] for n in it["nodes"] if n["voter"])
            if len({n["zone"] for n in it["nodes"]}) >= 3:
                expect("P157", 2 * max(votes.values()) < votes.total(), "one zone has half of the votes", it)
        for it in of["survey"]:
            expect("P268", it["is_at_rest"], "files keep moving in an idle cluster")
            expect("P107", not any(mode & 0o007 for mode in it["modes"]), "others may read a data directory")
            zones = {zone for _, _, zone in of["members"][-1]["wanted"]}
            for name, file in it["files"].items():
                copies = of["members"][-1]["batch_copies" if file["is_chunk"] else "segment_copies"]
                expect(
                    "P17 P26" if file["is_chunk"] else "P26 P40",
                    len(file["on"]) >= copies,
                    f"{name} is short of copies",
                    file,
                )
                if len(zones) > 1:
                    expect(
                        "P157",
                        len({zone for _, zone in file["on"]}) >= min(copies, len(zones)),
                        f"{name} is in too few zones",
                        file,
                    )

    def probes_are_answered(self):
        for it in self.of["asked"]:
            if (it["status"] not in (0, 503) or 503 in it["wanted"] and it["status"]) and "cancelled" not in it["said"]:
                self.expect(
                    it["promise"],
                    it["status"] in it["wanted"] and it["body_has"] in it["said"],
                    "a probe gets another answer",
                    it,
                )
        for it in self.of["idle-runs"]:
            self.expect(
                "P49",
                [v - it["versions"][0] for v in it["versions"]] == [0, 0, 1],
                "an idle run makes a version, or a rebuild none",
                it,
            )

    def contents_stay(self):
        for it in self.of["contents"]:
            sent = self.intents[it["batch"]]
            if not any(p["t0"] < it["t1"] and p["t1"] > sent["t0"] for p in self.purges):
                self.expect(
                    "P25",
                    it["status"] == 200
                    and {row.removeprefix("A ") if len(row.split()) == 5 else row for row in it["rows"]}
                    == {row for _, row in sent["meaning"]["steps"]},
                    "a batch has other contents",
                    it,
                )
        for it in self.of["named"]:
            is_short_of_room = any(
                f["kind"].startswith("full") and f["t0"] < it["t1"] and it["t0"] < f["t1"] + 5 for f in self.of["fault"]
            )
            if (
                it["status"] not in (0, 503)
                and it["t1"] < it["t0"] + 4
                and not is_short_of_room
                and not self.was_purged(it["version"], it["t1"])
            ):
                self.expect("P125", it["status"] == 200, "a version that was named is gone", it)
        # The model judges these with all other writes. Each counts here once for each version that such a write went into, and that was read whole.
        exact = defaultdict(list)
        [
            exact[it["version"]].append(it)
            for it in self.reads
            if it["form"] == "asserted" and it.get("since") is None and not it.get("draft") and not it.get("dataset")
        ]
        releases = []
        for listed in (it for it in self.order if it["batch"] in self.intents):
            m, v = self.intents[listed["batch"]]["meaning"], listed["version"]
            promise = (
                "P46"
                if m["kind"] == "anywhere"
                else "P97"
                if m.get("verb") == "MOVE"
                else "P163"
                if m["kind"] == "data"
                else "P196"
                if m.get("rows", 0) in releases
                else None
            )
            releases += [m["rows"]] if "rows" in m else []
            if promise and exact[v]:
                self.expect(
                    promise,
                    not (wrong := self.wrong(exact[v][0], self.line.states)),
                    f"after {listed['batch']}: {wrong}",
                )
        for v, record in enumerate(self.records):
            if record["withdrawn"] and "from_draft" in record and exact[v]:
                self.expect(
                    "P118",
                    not (wrong := self.wrong(exact[v][0], self.line.states)),
                    f"after a draft's withdrawal, version {v}: {wrong}",
                )
        for purge in (it for it in self.of["purge"] if it["code"] == 0):
            if v := min((v for v in exact if exact[v] and v > self.seen_after(purge["t1"]) + 5), default=None):
                self.expect(
                    "P221",
                    not (wrong := self.wrong(exact[v][0], self.line.states)),
                    f"after a purge, version {v}: {wrong}",
                )

    def refusal(self, kind, event):
        self.expect(
            "P55 P192 P272",
            re.search(CAUSES.get(kind, "blocked|cancelled"), event["said"].rstrip('"}')),
            f"a {kind} is refused without a cause",
            event,
        )

    def writes_stand(self):
        of, expect, place = self.of, self.expect, self.place
        for v, record in enumerate(self.records):
            expect(
                "P1 P18 P28",
                record["batches"] == [it["batch"] for it in self.order if it["version"] == v and it["withdrawn"] != v]
                or record["batches"] == [it["batch"] for it in self.order if it["version"] == v],
                f"version {v} and the list of batches differ",
            )
            gone, fading = self.people(v)
            if not fading:
                count = weight(closure(self.without(self.line.states[v].asserted(), gone), self.rules[v])[1])
                expect(
                    "P4", count == record["triples"], f"version {v} counts {record['triples']} triples, and has {count}"
                )
        for it in of["version"]:
            expect("P28", it["body"] == self.records[it["body"]["version"]], "a record has changed", it)
        for it in self.order:
            expect(
                "P18", it["batch"] in self.intents or it["batch"].startswith("eras"), "nobody has sent this batch", it
            )
            if of["logged"] and it["batch"] in self.intents:
                expect(
                    "P106",
                    it["batch"] in of["logged"][0]["batches"],
                    "a change is in no audit log",
                    self.writes.get(it["batch"]),
                )
            expect(
                "P24",
                not it["withdrawn"]
                or any(w["status"] in (0, 202, 503) for w in of["withdraw"] if w["batch"] == it["batch"]),
                "withdrawn unasked",
                it,
            )
        self.checks["P23"] += len(of["cut"])
        live = [it for it in of["write"] if not it["draft"]]
        for it, (word, _, end, _) in itertools.product(of["intent"], self.erasures):
            if (
                it["t0"] > end
                and "source" not in it["meaning"]
                and any(adds and word in row for adds, row in it["meaning"].get("steps", ()))
            ):
                expect("P146", it["batch"] not in place, f"an edit brings {word} back", it)
        for it in of["write"]:
            listed, kind = place.get(it["batch"]), it["batch"].rsplit("-", 1)[0]
            if it["status"] in OK and not it["draft"]:
                named = place.get((it["body"] or {}).get("batch"), listed)
                expect(
                    "P15 P16 P57",
                    listed
                    and (
                        not it["body"]
                        or (named["version"], named["sequence"]) == (it["body"]["version"], it["body"]["sequence"])
                    ),
                    "an acknowledged batch is lost or has moved",
                    it,
                )
                expect(
                    "P16",
                    not listed or self.seen_before(it["t0"]) < listed["version"] <= self.seen_after(it["t1"]) + 1,
                    "a batch is not in the next version",
                    it,
                )
                expect("P22", kind != "bad", "bad input is taken", it)
            elif it["status"] not in (0, 503, *OK):
                expect("P18 P20 P22", not listed, "a refused batch has taken effect", it)
                self.refusal(kind, it)
        acknowledged = sorted(
            (it["t0"], place[it["batch"]]["sequence"], it["batch"])
            for it in live
            if it["status"] in OK and it["batch"] in place
        )
        for it in (it for it in live if it["batch"] in place):
            passed = [
                b
                for t0, sequence, b in acknowledged[bisect.bisect_right(acknowledged, (it["t1"],)) :]
                if sequence < place[it["batch"]]["sequence"]
            ]
            if it["status"] in OK:
                expect("P19", not passed, f"{passed[:1]} came later, and is before it", it)
            else:
                expect(
                    "P93",
                    not [b for b in passed if {place[b]["kind"], place[it["batch"]]["kind"]} != {"add"}],
                    f"it was given up, and took effect after {passed[:3]}",
                    it,
                )
        for it in of["retry"]:
            first = self.writes[it["batch"]]["body"]
            same = it["body"] and all(
                it["body"][k] == first[k] for k in first.keys() & it["body"].keys() - {"left_out"}
            )
            expect("P20 P42 P161", it["status"] in (0, 503) or same, f"a retry gets another answer than {first}", it)
        for it in of["withdraw"]:
            if it["status"] == 202 and not it["draft"]:
                expect(
                    "P24 P203 P225",
                    place.get(it["batch"], {}).get("withdrawn") == it["body"]["version"],
                    "a withdrawal has not taken effect as named",
                    it,
                )
                late = [
                    p
                    for p in self.purges
                    if p["code"] == 0
                    and "--no-purge" not in p["words"]
                    and self.writes[it["batch"]]["t1"] < p["t0"]
                    and p["t1"] < it["t0"]
                ]
                expect(
                    "P77",
                    not late or it["body"]["version"] <= self.seen_after(late[0]["t1"]),
                    "a batch from before a purge is withdrawn",
                    it,
                )
            elif it["status"] not in (0, 202, 503):
                self.refusal("withdraw", it)
        for it in of["run"]:
            cancelled = any(c["run"] == it["run"] for c in of["intent-to-cancel"])
            expect("P54", it["state"] != "failed", "a run fails", it)
            expect(
                "P50",
                (it["state"] != "cancelled" or cancelled)
                and {200: "cancelled", 409: "published"}.get(it["cancel"], it["state"]) == it["state"],
                "a cancellation does not stand",
                it,
            )
            if it["state"] == "published":
                due = max(
                    [
                        place[w["batch"]]["version"]
                        for w in live
                        if w["status"] in OK and w["t1"] < it["t0"] and w["batch"] in place
                    ],
                    default=0,
                )
                expect("P48", it["version"] >= due, f"a run lacks what version {due} has", it)
        for n, it in enumerate(of["rules"]):
            until = self.seen_before(of["rules"][n + 1]["t0"]) if n + 1 < len(of["rules"]) else len(self.records) - 1
            for v in range(min(self.seen_after(it["t1"]), until) + 1, until + 1) if it["status"] == 200 else ():
                expect("P51", list(self.rules[v]) == it["names"], f"version {v} has other rules", it)

    def drafts_are_whole(self):
        of, expect, place, states = self.of, self.expect, self.place, self.line.states
        own = defaultdict(list)
        [
            own[it["draft"]].append(it)
            for it in sorted(of["write"] + of["withdraw"], key=lambda it: it["t0"])
            if it["draft"] and it["status"] in OK
        ]
        {it["from_draft"]["draft"]: it["version"] for it in self.records if "from_draft" in it}
        for it in of["publish"] + of["force"] + of["discard"]:
            sent = [w for w in own[it["draft"]] if w["op"] == "write"]
            if it["op"] == "discard" or it["status"] != 200:
                expect(
                    "P113 P114",
                    it["status"] in (0, 503) or not any(w["batch"] in place for w in sent),
                    "a refused or discarded draft has taken effect",
                    it,
                )
                self.refusal(it["op"], it) if it["op"] != "discard" and it["status"] not in (0, 503) else None
            elif sent:
                v = it["body"]["version"]
                expect(
                    "P112 P113",
                    [b["batch"] for b in self.order if b["version"] == v] == [w["batch"] for w in sent],
                    "a draft is not published whole and alone",
                    it,
                )
                for w in sent:  # Only live changes that began after the batch was acknowledged are sure to be unseen.
                    m, old = self.intents[w["batch"]]["meaning"], states[v - 1]

                    def unseen(b):
                        return (
                            b in self.writes
                            and self.writes[b]["t0"] > max(x["t1"] for x in own[it["draft"]])  # noqa: B023
                            and not any(x["batch"] == b for x in own[it["draft"]])  # noqa: B023
                        )

                    at = [
                        states[n]
                        for n in range(
                            self.seen_before(own[it["draft"]][0]["t0"]), min(v, self.seen_after(w["t1"]) + 2)
                        )
                    ]
                    if "source" in m:
                        head = old.head(m["source"])
                        expect(
                            "P271",
                            not unseen(old.head_id.get(m["source"]))
                            or head == states[v].head(m["source"])
                            or any(s.head(m["source"]) == head for s in at),
                            f"{w['batch']} is published over a newer release",
                            it,
                        )
                    for _adds, row in m.get("steps", []) if "source" not in m and it["op"] == "publish" else ():
                        was, by = old.edits[row.split()[0]].get(row, (None, None))
                        changed = all(
                            s.edits[row.split()[0]].get(row, (None,))[0] != was and (row in s.asserted()) != was
                            for s in at
                        )
                        expect(
                            "P270",
                            not (unseen(by) and changed and was != (row in states[v].asserted())),
                            f"{w['batch']} overwrites {by} in {row}",
                            it,
                        )
        for it in (it for it in self.reads if it.get("draft")):
            options = [State(states[it["version"]])]
            if not any(
                w["op"] == "withdraw"
                or self.intents[w["batch"]]["meaning"]["kind"] in ("where", "move-head")
                and self.purges
                for w in own[it["draft"]]
            ):
                for w in own[it["draft"]]:
                    m = self.intents[w["batch"]]["meaning"]
                    options = [State(s).apply(w["batch"], effect) for s in options for effect in s.effects(m, (), True)]
                wrong = [self.wrong(it, states, s) for s in options]
                expect("P111", not all(wrong), f"a draft reads wrongly: {wrong[0]}", it)

    def was_purged(self, version, time):
        return any(
            it["t0"] < time and self.seen_after(it["t1"] if it["code"] == 0 else math.inf) > version
            for it in self.purges
        )

    def reads_are_exact(self):
        of, expect, states = self.of, self.expect, self.line.states
        tags, labels = {it["tag"]: it for it in of["tag"] if it["status"] == 200}, defaultdict(dict)
        for it in of["read"]:
            if it.get("draft"):
                expect("P111", it["status"] == 200 or "cancelled" in it["said"], "a draft cannot be read", it)
            elif it["status"] == 200:
                promises = (
                    "P131 P137"
                    if it.get("dataset")
                    else "P35 P147 P249"
                    if it.get("since") is not None
                    else "P122 P274"
                    if it["asked"] in tags
                    else "P29 P31 P33"
                    if it.get("query")
                    else "P10 P162 P191 P194 P198 P199 P204 P205 P212 P220 P244"
                    if it["form"] in ("asserted", "store")
                    else "P1 P2 P3 P7 P9 P173 P245"
                )
                wrong = self.wrong(it, states)
                expect(promises, not wrong, f"{it['form']} of version {it['version']}: {wrong}", it)
                for word, _, end, purges in self.erasures:
                    if purges and end < it["t0"]:
                        expect(
                            "P99 P275 P288",
                            not any(word in row for row in self.raw[it["content"]]),
                            f"{word} is back",
                            it,
                        )
                if it["asked"] != "latest":
                    expect(
                        "P30 P122",
                        it["version"] == (tags[it["asked"]]["version"] if it["asked"] in tags else it["asked"]),
                        "another version answers",
                        it,
                    )
                if it["asked"] in tags:
                    had = {
                        word
                        for word, begin, _, _ in self.erasures
                        if begin < it["t1"] and any(word in row for row in states[it["version"]].asserted())
                    }
                    surely = any(
                        purges and end < it["t0"] and word in had and it["version"] <= self.seen_before(begin)
                        for word, begin, end, purges in self.erasures
                    )
                    expect("P276", surely <= it["redacted"] <= bool(had), "a tag is wrong about its redaction", it)
                if it.get("at"):
                    dates = [r.get("published_at", "") for r in self.records] + ["9"]
                    expect(
                        "P124", dates[it["version"]] <= it["at"] <= dates[it["version"] + 1], "a neighbour answers", it
                    )
                if it["form"] == "asserted" and it.get("since") is None and not it.get("dataset"):
                    labels[it["version"]] |= {
                        w[3]: w[1] for row in self.raw[it["content"]] if (w := row.split())[2] == "tag"
                    }
            elif it["status"] == 304:
                expect("P104", it["etag_of"] >= self.seen_before(it["t0"]), "304 for an old version", it)
            elif it["asked"] in tags:
                ends = [e for e in of["intent-to-untag"] if e["tag"] == it["asked"]] + [
                    p for p in self.purges if "--drop-tags" in p["words"] and p["t1"] > tags[it["asked"]]["t0"]
                ]
                expect("P122", any(e["t0"] < it["t1"] for e in ends), "a tag does not answer", it)
            elif it["form"] == "store":
                found = re.search(r"holds nothing in version (\d+)", it["said"])
                expect(
                    "P47",
                    found
                    and int(found[1]) >= self.seen_before(it["t0"])
                    and not states[int(found[1])].rows(it["graph"]),
                    "a graph is said to be empty",
                    it,
                )
            elif (
                it.get("dataset") != "d2"
                and "in version 0." not in it["said"]
                and not it.get("at")
                and 0 not in (it.get("since"), it["asked"])
            ):
                oldest = min([n for n in (it.get("since"), it["asked"]) if isinstance(n, int)], default=None)
                is_step = it.get("since") is not None and it["form"] in ("expanded", "canonical")
                excused = (
                    oldest is not None
                    and it["status"] == 410
                    and (self.was_purged(oldest, it["t1"]) or not is_step and self.seen_after(it["t1"]) > oldest + 2)
                )
                expect("P36" if is_step else "P30 P40", excused, "a read is refused", it)
        effects = dict(self.line.log)
        for v in sorted(labels):
            steps = [
                step
                for it in self.order
                if it["version"] == v
                for step in effects.get(it["batch"], ())
                if step[0] != "edit" and step[1] == "A"
            ]
            if v - 1 in labels and not self.records[v]["withdrawn"]:
                for tag in labels[v].keys() & labels[v - 1].keys():
                    is_corrected = any(tag[1:-1] in row for row in states[v - 1].edits["A"])
                    if all(
                        step[0] == "head" and any(tag in row for row in step[2]) and not (step[3] and is_corrected)
                        for step in steps
                    ):
                        expect(
                            "P11 P103", labels[v][tag] == labels[v - 1][tag], f"{tag} has a new label in version {v}"
                        )
        for it in of["proof"]:
            rows = states[it["version"]].asserted()
            holds = "- " + it["fact"] in closure(rows, self.rules[it["version"]])[0]
            expect(
                "P38",
                holds == (it["status"] == 200)
                and set(it["leaves"]) <= rows
                and (not holds or "- " + it["fact"] in closure(frozenset(it["leaves"]), self.rules[it["version"]])[0]),
                "a wrong proof",
                it,
            )

    def lists_are_true(self):
        of, expect, states = self.of, self.expect, self.line.states
        for it in of["status"]:
            expect(
                "P41",
                it["body"]["triples"] == self.records[it["body"]["version"]]["triples"],
                "the status has another size",
                it,
            )
        for it in of["graphs"]:
            gone, fading = self.people(v := it["body"]["version"], it["t0"], it["t1"])
            sizes = {
                g: n
                for g in {*states[v].heads, *states[v].edits}
                if (n := weight(self.without(states[v].rows(g), gone)))
            }
            expect("P10", fading or sizes == it["body"]["sizes"], f"the graphs have {sizes}", it)
        for it in of["sources"]:
            possible = {head for v in range(it["low"], it["high"] + 2) for head in self.heads_around[v]} | set(
                states[it["low"]].head_id.items()
            )
            expect("P206", set(it["body"].items()) <= possible, "a source has another head", it)
        for it in (it for it in of["corrections"] if it["low"] == it["high"]):
            state, people = states[it["low"]], set.union(*self.people(it["low"], it["t0"], it["t1"]))

            def short(term):
                return "=" if "sameAs" in term else term.removeprefix("<x:").removesuffix(">")

            listed = {
                self.name(" ".join([row["graph"][2:], *map(short, row["triple"])])): (c["batch"], row)
                for c in it["body"]
                for row in c["rows"]
            }
            waiting = states[
                min(it["low"] + 1, len(states) - 1)
            ]  # The list goes by the sources that saved batches leave.
            steady = {
                g
                for g, head in state.heads.items()
                if head
                and state.edits[g].keys() <= waiting.edits[g].keys()
                and waiting.heads.get(g)
                and g[0] in {s for s, _ in self.heads_around[it["low"] + 1]}
            }
            listed = {row: told for row, told in listed.items() if row.split()[0] in steady}
            edits = {row: edit for g in steady for row, edit in state.edits[g].items() if "BULK" not in row}
            is_cut = {c["batch"] for c in it["body"] if len(c["rows"]) >= 20}
            said = {k: it[k] for k in ("t0", "low")}
            for row in self.without(edits, people):
                adds, batch = edits[row]
                if row not in listed:
                    expect(
                        "P222",
                        batch in is_cut
                        or not adds
                        and any(p["t0"] < it["t1"] and p["t1"] > self.intents[batch]["t0"] for p in self.purges),
                        f"{batch} corrects {row} ({adds}), and is not listed",
                        said,
                    )
                    continue
                g, s, p, o = row.split()
                by, told = listed[row]
                rivals = [r for r in state.heads[g] if r.split()[1:3] == [s, p] and r != row and r not in edits]
                plain = "agreed" if (row in state.heads[g]) == adds else "applies"
                may_conflict = "_:" in row or rivals and (plain == "agreed" and not adds or adds and self.purges)
                expect(
                    "P222",
                    (by, told["adds"]) == (batch, adds)
                    and (told["state"] == plain or told["state"] == "conflict" and may_conflict),
                    f"{batch} corrects {row} ({adds}, {plain}), and is listed as {by} {told}",
                    said,
                )
            for row in self.without(listed.keys() - edits.keys(), people):
                expect(
                    "P222",
                    " bulk " in row or not state.heads.get(row.split()[0]) and row.split()[0] in state.owner,
                    f"{row} is listed as corrected by {listed[row][0]}",
                    said,
                )

    def restores_are_whole(self):
        for stock in self.of["stock"]:
            promises = {"final": "P9 P216", "archive": "P150 P297", "salvage": "P82", "backup": "P78 P293"}[
                stock["name"]
            ]
            expect, said = (
                lambda *it: self.expect(promises, *it),  # noqa: B023
                {k: stock.get(k) for k in ("name", "since", "t1", "said")},
            )
            has, since, last = (
                {it["batch"]: it for it in stock["batches"]},
                stock.get("since") or math.inf,
                stock["versions"][-1],
            )
            self.expect("P39", stock["verified"] == 0, "verify finds a fault", said)
            names = [it["batch"] for it in sorted(stock["batches"], key=lambda it: it["sequence"])]
            expect(
                names == [it["batch"] for it in self.order][: len(names)],
                "the restored batches are no beginning of the order",
                said,
            )
            for it in self.of["write"] + self.of["withdraw"]:
                if it["status"] in OK and it["t1"] < since and not it["draft"]:
                    expect(
                        it["batch"] in has and (it["op"] == "write" or has[it["batch"]]["withdrawn"]),
                        f"it lacks the {it['op']} of {it['batch']}",
                        said,
                    )
            for it in stock["versions"][:-1]:
                expect(not it or it == self.records[it["version"]], "a record has changed", it)
            rows = replay(
                [it for it in self.line.log if it[0] in has], {name for name, it in has.items() if it["withdrawn"]}
            ).asserted()
            gone = {word for word, _, end, _ in self.erasures if end < since}
            for form, key in stock["exports"].items():
                wrong = self.differs(
                    view(rows, tuple(last["rules"]), form), key, gone, {it[0] for it in self.erasures} - gone
                )
                expect(not wrong, f"{form} of the {stock['name']}: {wrong}", said)


def load(folder):
    return [json.loads(line) for line in open(Path(folder) / "record.jsonl") if line.endswith("\n")]


def main(folders):
    checks, broken, totals = Counter(), Counter(), Counter()
    for folder in folders:
        judged = Judge(load(folder)).judge()
        of = judged.of
        checks += judged.checks
        broken += Counter(it[0] for it in judged.broken)
        totals += Counter(
            {
                "requests": len(of["http"]),
                "commands": len(of["command"]),
                "versions": len(getattr(judged, "records", ())),
                "batches": len(getattr(judged, "order", ())),
                "folded": sum(bool(it.get("folded")) for it in getattr(judged, "order", ())),
                "purges": len(of["purge"]),
                "erasures": len(of["erase"]),
                "restores": len(of["stock"][1:]),
                "published drafts": sum(it["status"] == 200 for it in of["publish"] + of["force"]),
                "faults": len(of["fault"]),
                "failpoint crashes": len(of["exit"]),
            }
        )
        totals += Counter("fault " + it["kind"] for it in of["fault"])
        text = [
            f"{promises}: {what}\n    {json.dumps(event)[:900] if event else ''}"
            for promises, what, event in judged.broken
        ]
        (Path(folder) / "broken.txt").write_text("\n".join(text))
        for _, some in itertools.groupby(sorted(text, key=lambda it: it.split(":")[0]), lambda it: it.split(":")[0]):
            print(*(f"{folder}: {it}" for it in list(some)[:2]), sep="\n")
    for promises in sorted(checks):
        print(
            f"{'BROKEN' if broken[promises] else 'held':6} {promises}: {checks[promises]} checks"
            + f", {broken[promises]} failed" * bool(broken[promises])
        )
    print(dict(totals))
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
