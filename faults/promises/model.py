"""What writes mean, from the specification alone, and the closure under the rules of clients.py."""

from collections import defaultdict
from functools import lru_cache

BLOCK = 1200


def weight(rows):
    return sum(BLOCK if " BULK " in it else 1 for it in rows)


class State:
    """Heads and edits. An *effect* is a tuple of steps, and is fixed when its batch takes its place in the order."""

    def __init__(self, other=None):
        self.heads, self.owner, self.head_id = (
            dict(getattr(other, it)) if other else {} for it in ("heads", "owner", "head_id")
        )
        self.edits = defaultdict(dict, {g: dict(it) for g, it in other.edits.items()} if other else {})

    def rows(self, g):
        edits = self.edits[g]
        return {it for it in self.heads.get(g, ()) if it not in edits} | {
            row for row, (adds, _) in edits.items() if adds
        }

    def asserted(self):
        return frozenset(row for g in {*self.heads, *self.edits} for row in self.rows(g))

    def head(self, source):
        return {row for g, it in self.owner.items() if it == source for row in self.heads[g]}

    def apply(self, batch, effect):
        for step, *what in effect:
            if step == "edit":
                self.edits[what[1].split()[0]][what[1]] = what[0], batch
            elif step == "drop":  # MOVE may take only the rows that it has copied.
                self.heads.pop(what[0], None)
                self.edits[what[0]] = {
                    row: it for row, it in self.edits[what[0]].items() if what[1:] and it[0] and row not in what[1]
                }
                if (source := self.owner.pop(what[0], None)) and source not in self.owner.values():
                    del self.head_id[source]
            elif step == "head":
                source, rows, ended = what
                for g in [g for g, it in self.owner.items() if it == source]:
                    self.heads[g] = frozenset()
                for g in {it.split()[0] for it in rows} | ({source} - {"Q"}):
                    self.owner[g], self.heads[g] = source, frozenset(it for it in rows if it.split()[0] == g)
                [self.edits.pop(g, None) for g in ended]
                self.head_id[source] = batch
        return self

    def effects(self, m, rules, drafted=False):
        """What a request means here. Where the documents leave a choice, each reading, the likeliest first."""

        def edits(steps):
            return tuple(("edit", bool(adds), row) for adds, row in steps)

        kind, g = m["kind"], m.get("graph")

        def made_equal(rows):
            differences = edits(
                [(False, it) for it in sorted(self.rows(g) - rows)] + [(True, it) for it in sorted(rows - self.rows(g))]
            )
            anew = ("drop", g), *edits((True, it) for it in sorted(rows))
            return [differences] if self.heads.get(g) else [anew, differences] if g in self.owner else [anew]

        if kind == "release":
            rows, named = frozenset(m["rows"]), frozenset(it.split()[0] for it in m["rows"])
            had = frozenset(g for g, it in self.owner.items() if it == m["source"])
            if m["again"] or not had:
                endings = [named | had, named] + [frozenset()] * (drafted and not m["again"])
            else:
                endings = [frozenset(), frozenset(g for g in named if not self.heads.get(g))] + [named] * drafted
            return [(("head", m["source"], rows, it),) for it in dict.fromkeys(endings)]
        if kind == "move-head":
            rows = self.head(m["source"])
            [(rows.add if adds else rows.discard)(row) for adds, row in m["steps"]]
            return [(("head", m["source"], frozenset(rows), frozenset()),)]
        if kind == "put":
            return made_equal({row for _, row in m["steps"]})
        if kind == "copy":
            rows = {f"{g} {it.split(' ', 1)[1]}" for it in self.rows(m["origin"])}
            ends = (
                [(("drop", m["origin"]),), (("drop", m["origin"], frozenset(self.rows(m["origin"]))),)]
                if m["verb"] == "MOVE"
                else [()]
            )
            return (
                [edits((True, it) for it in sorted(rows))]
                if m["verb"] == "ADD"
                else [it + end for end in ends for it in made_equal(rows)]
            )
        if kind == "drop":
            return [(("drop", g),)]
        if kind == "anywhere":
            return [edits((False, it) for it in sorted(self.asserted()) if it.split(" ", 1)[1] in m["triples"])]
        if kind == "where":
            return [edits((False, it) for it in sorted(self.rows(g)) if it.split()[1] == m["subject"])]
        if kind == "zip":
            zipped, tagged = f'A _:{m["tag"]} zip "0"', f'A _:{m["tag"]} tag "{m["tag"]}"'
            return [edits([(False, zipped)] * ({zipped, tagged} <= self.rows("A")))]
        if kind in ("count", "infer"):
            old = sorted(self.rows("N" if kind == "count" else "M"))
            if kind == "count":
                news = [[f'N n count "{int(it.split()[3][1:-1]) + 1}"' for it in old] or ['N n count "1"']]
            else:
                news = [
                    [f'M m was "{n}"']
                    for n in dict.fromkeys(
                        sum(it.endswith(f" type {m['class']}") for it in closure(self.asserted(), r)[0]) for r in rules
                    )
                ]
            return [edits([(False, it) for it in old] + [(True, it) for it in new]) for new in news]
        return [edits(m.get("steps", []))]


def triples(rows):
    return frozenset("- " + it.split(" ", 1)[1] for it in rows)


@lru_cache(4096)
def closure(rows, rules):
    """The expanded form and the canonical one."""
    every = {tuple(it.split()[1:]) for it in rows}
    facts = {it for it in every if it[0][0] in "tC"}
    inert, least = every - facts, {}
    while True:
        by = defaultdict(lambda: defaultdict(set))
        [by[p][s].add(o) for s, p, o in facts]
        new = {(s, "type", d) for s, p, c in facts if p == "type" for d in by["sub"].get(c, ())}
        if "a.n3" in rules:
            new |= {(s, "part", z) for s, p, y in facts if p == "part" for z in by["part"].get(y, ())}
            new |= {(x, "=", y) for x, own in by["key"].items() for y, other in by["key"].items() if own & other}
        if "b.n3" in rules:
            new |= {(o, "has", s) for s, p, o in facts if p == "part"}
        if "equality" in rules:
            new |= {(o, "=", s) for s, p, o in facts if p == "="}
            new |= {(y, p, o) for s, p, o in facts for y in by["="].get(s, ())} | {
                (s, p, y) for s, p, o in facts for y in by["="].get(o, ())
            }
            least = {x: min(same) for x, same in by["="].items()}
        if new <= facts:
            break
        facts |= new
    canonical = {(least.get(s, s), p, least.get(o, o)) for s, p, o in facts} | {
        (x, "=", c) for x, c in least.items() if x != c
    }
    return tuple(frozenset("- " + " ".join(it) for it in form | inert) for form in (facts, canonical))


def view(rows, rules, form, graph=None):
    if form in ("asserted", "named", "store"):
        return {
            it for it in rows if form == "asserted" or (it[0] != "-" if form == "named" else it.split()[0] == graph)
        }
    return (
        triples(rows)
        if form == "triples"
        else closure(rows, rules)[0] - triples(rows)
        if form == "inferred"
        else closure(rows, rules)[form == "canonical"]
    )


def changes(old, old_rules, new, new_rules, form):
    a, b = (
        view(rows, rules, "expanded" if form == "inferred" else form)
        for rows, rules in ((old, old_rules), (new, new_rules))
    )
    was, is_ = (triples(old), triples(new)) if form == "inferred" else (set(), set())
    return {"A " + it for it in b - a - is_} | {"D " + it for it in a - b - was}
