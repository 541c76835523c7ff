"""A workload on disk. README.md lists its files."""
import json
import random
from collections import defaultdict
from datetime import datetime, timezone

from . import datalog
from .workloads import WORKLOADS

DEFAULT_SEED = 1
PREFIXES = {
    "": datalog.NAMESPACE,
    "owl": "http://www.w3.org/2002/07/owl#",
    "rdf": "http://www.w3.org/1999/02/22-rdf-syntax-ns#",
    "rdfs": "http://www.w3.org/2000/01/rdf-schema#",
}
N3_PREFIXES = """@prefix helper: <urn:tessera:helper:> .
@prefix math: <http://www.w3.org/2000/10/swap/math#> .
@prefix string: <http://www.w3.org/2000/10/swap/string#> .
"""


def term(name):
    if name[0] == '"':
        return name
    prefix, _, local = name.rpartition(":")
    return f"<{PREFIXES[prefix]}{local}>"


def for_peers(term):
    """The peers read a literal as its bare text, and a time as a number."""
    if term[0] != '"':
        return term
    text = term.split('"')[1]
    is_time = term.endswith("#dateTime>")
    return str(int(datetime.fromisoformat(text).replace(tzinfo=timezone.utc).timestamp())) if is_time else text


def make(name, seed, path):
    workload = WORKLOADS[name]
    rules = datalog.parse(workload.rules)
    facts = dict.fromkeys(workload.facts(random.Random(seed)))
    mentioned, rows = datalog.arities(rules), defaultdict(list)
    (path / "facts").mkdir(parents=True, exist_ok=True)
    with open(path / "data.nt", "w") as data:
        for relation, *names in facts:
            subject, *rest = terms = [term(name) for name in names]
            predicate, value = (term(relation), rest[0]) if rest else (term("rdf:type"), term(relation))
            data.write(f"{subject} {predicate} {value} .\n")
            if relation in mentioned:
                rows[relation].append("\t".join(map(for_peers, terms)) + "\n")
            elif "triple" in mentioned:
                rows["triple"].append(f"{subject}\t{predicate}\t{for_peers(value)}\n")
    for relation, lines in rows.items():
        (path / "facts" / f"{relation}.tsv").write_text("".join(lines))
    if rules:
        (path / "rules.dl").write_text(workload.rules)
    if not workload.builtin:
        (path / "rules.n3").write_text(N3_PREFIXES + datalog.to_n3(rules, workload.reverse))
    if seed == DEFAULT_SEED:
        (path / "count").write_text(f"{workload.count}\n")
    # Written last: a folder without it is made again.
    (path / "workload.json").write_text(json.dumps({"builtin": workload.builtin.split(), "triples": len(facts)}))


def count_lines(path):
    with open(path, "rb") as lines:
        return sum(1 for _ in lines)


class Folder:
    def __init__(self, path):
        self.path = path = path.resolve()
        [self.data] = path.glob("data.*")
        about = json.loads(self.read("workload.json") or "{}")
        n3 = [path / "rules.n3"] if (path / "rules.n3").exists() else []
        self.rule_sets = about.get("builtin", []) + n3 or ["owl-horst"]
        self.triples = about.get("triples")
        self.count = int(self.read("count") or 0) or None
        given = {file.stem: file.name for file in path.glob("facts/*.tsv")}
        self.rules = datalog.able_to_fire(datalog.parse(self.read("rules.dl")), given)
        self.inputs = {relation: given[relation] for relation in datalog.arities(self.rules) if relation in given}

    def read(self, name):
        return (self.path / name).read_text() if (self.path / name).exists() else ""

    def rows(self, relations):
        """How many facts of these relations are given."""
        return sum(count_lines(self.path / "facts" / self.inputs[relation]) for relation in self.inputs.keys() & relations)
