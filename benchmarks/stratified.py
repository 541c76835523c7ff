"""Times programs that negate or aggregate, beside Soufflé, FlowLog and Nemo. See benchmarks/README.md.

    degree(x, count(y)) :- edge(x, y), !leaf(y), x != y.

A variable with a capital holds a number. In SPARQL-RL `triple` is any triple, and another atom of three arguments or more
is a node with a property for each. The peers get every relation as it is written.
"""
import argparse
import random
import re
import shutil
import tempfile
from collections import defaultdict
from pathlib import Path

from .datalog import NAMESPACE
from .engines import Peer
from .folder import count_lines, term
from .measure import Failed, Limits, measure
from .stratified_workloads import WORKLOADS

PART = re.compile(r"(!?)(\w+)\(((?:[^()]|\(\w+\))*)\)|(\w+ (?:!=|>) \w+)")
AGGREGATE = re.compile(r"(\w+)\((\w+)\)")


class Rule:
    def __init__(self, text):
        parts = PART.findall(text)
        (_, self.relation, self.head), *self.atoms = [(sign, name, terms.split(", ")) for sign, name, terms, _ in parts if name]
        self.tests = [test for *_, test in parts if test]
        self.aggregate = AGGREGATE.fullmatch(self.head[-1])
        self.keys = [key for key in self.head[:-1] if key[0] != ":"]


def parse(text):
    return [Rule(rule) for rule in text.split(".") if rule.strip()]


def columns(rules):
    """For each relation, whether each column holds numbers."""
    atoms = [(r.relation, r.head) for r in rules] + [atom[1:] for r in rules for atom in r.atoms]
    numbers = {(name, place) for name, terms in atoms for place, it in enumerate(terms) if it[0].isupper() or "(" in it}
    return {name: [(name, place) in numbers for place in range(len(terms))] for name, terms in atoms}


def as_triples(relation, terms, node):
    if relation == "triple":
        return [terms]
    if len(terms) > 2:
        return [(node, term(f"{relation}{place}"), it) for place, it in enumerate(terms) if it != "_"]
    return [(terms[0], term(relation), terms[1]) if terms[1:] else (terms[0], term("rdf:type"), term(relation))]


def to_srl(rules):
    fresh = (f"?any{number}" for number in range(10**6))

    def word(it):
        return term(it) if it[0] == ":" else it if it == "_" or not it[0].isalpha() else f"?{it}"

    def atom(sign, relation, terms):
        triples = as_triples(relation, list(map(word, terms)), next(fresh))
        text = " . ".join(" ".join(next(fresh) if it == "_" else it for it in triple) for triple in triples)
        return f"NOT {'GROUND ' * (relation == 'triple')}{{ {text} }}" if sign else text + " ."

    for rule in rules:
        body = [atom(*it) for it in sorted(rule.atoms, key=lambda it: it[0])]
        body, head = " ".join(body + [f"FILTER({' '.join(map(word, test.split()))})" for test in rule.tests]), rule.head
        if rule.aggregate:
            function, keys = rule.aggregate[1].upper(), " ".join(map(word, rule.keys))
            value = "*" if function == "COUNT" else word(rule.aggregate[2])
            body, head = f"GROUP {keys and 'BY'} {keys} {{ {body} }} [ ?result := {function}({value}) ]", [*head[:-1], "result"]
        yield f"RULE {{ {atom('', rule.relation, head)} }} WHERE {{ {body} }}"


def spell(rule, variable="{}", negation="!", aggregate="{}({})"):
    """The head and the body, in the syntax that the peers nearly share."""

    def word(it):
        if match := AGGREGATE.fullmatch(it):
            return aggregate.format(match[1], word(match[2]))
        return f'"{term(it)}"' if it[0] == ":" else variable.format(it) if it[0].isalpha() else it

    def atom(sign, relation, terms):
        return f"{sign and negation}r_{relation}({', '.join(map(word, terms))})"

    tests = [" ".join(map(word, test.split())) for test in rule.tests]
    return atom("", rule.relation, rule.head), ", ".join([atom(*it) for it in rule.atoms] + tests)


def declarations(rules, types, storage=""):
    for name, numbers in columns(rules).items():
        yield f".decl r_{name}({', '.join(f'c{place}: {types[it]}' for place, it in enumerate(numbers))}){storage}"


def derived(rules):
    return list(dict.fromkeys(rule.relation for rule in rules))


def given(rules):
    return [name for name in columns(rules) if name not in derived(rules)]


def to_souffle(rules, storage):
    yield from declarations(rules, ["symbol", "number"], storage)
    yield from (f'.input r_{name}(filename="{name}.tsv")' for name in given(rules))
    for number, rule in enumerate(rules):
        head, body = spell(rule, aggregate="Result")
        if rule.aggregate:
            # With its keys in a relation of their own, each group is aggregated once.
            keys = f"keys{number}({', '.join(rule.keys)})"
            yield from (f".decl keys{number}({', '.join(f'{key}: symbol' for key in rule.keys)})", f"{keys} :- {body}.")
            function = "count" if rule.aggregate[1] == "count" else " ".join(rule.aggregate.groups())
            body = f"{keys}, Result = {function} : {{ {body} }}"
        yield f"{head} :- {body}."
    yield from (f".printsize r_{name}" for name in derived(rules))


def to_flowlog(rules):
    yield from declarations(rules, ["string", "int32"])
    yield from (f'.input r_{name}(IO="file", filename="{name}.tsv", delimiter="\\t")' for name in given(rules))
    yield from ("{} :- {}.".format(*spell(rule)) for rule in rules)
    yield from (f".printsize r_{name}" for name in derived(rules))


def to_nemo(rules):
    for name in given(rules):
        formats = ", ".join(["string", "int"][it] for it in columns(rules)[name])
        yield f'@import r_{name} :- tsv {{ resource = "{name}.tsv", format = ({formats}) }} .'
    yield from ("{} :- {} .".format(*spell(rule, "?{}", "~", "#{}({})")) for rule in rules)
    yield from (f"@export r_{name} :- tsv {{}} ." for name in derived(rules))


def make(name, path):
    """Writes the data and the SPARQL-RL, unless they are there. Returns the number of triples."""
    text, facts = WORKLOADS[name]
    if not (path / "rules.srl").exists():
        path.mkdir(parents=True, exist_ok=True)
        rows = defaultdict(list)
        with open(path / "data.nt", "w") as data:
            for number, (relation, *terms) in enumerate(dict.fromkeys(facts(random.Random(1)))):
                rows[relation].append("\t".join(term(it) if isinstance(it, str) else str(it) for it in terms) + "\n")
                terms = [term(it) if isinstance(it, str) else f'"{it}"^^<http://www.w3.org/2001/XMLSchema#integer>' for it in terms]
                data.writelines(" ".join(it) + " .\n" for it in as_triples(relation, terms, f"<{NAMESPACE}row{number}>"))
        for relation, lines in rows.items():
            (path / f"{relation}.tsv").write_text("".join(lines))
        (path / "rules.srl").write_text("\n".join(to_srl(parse(text))) + "\n")
    return count_lines(path / "data.nt")


def run(engine, binary, name, path, limits):
    """The seconds that an engine takes, and how many facts it derives."""
    rules, triples, peer = parse(WORKLOADS[name][0]), make(name, path), Peer(binary, path)
    if engine == "tessera":
        done = measure([binary, "reason", "data.nt", "--rules", "rules.srl", "--workers", limits.cores, "--count"], limits, path)
        return done.seconds, int(re.findall(r"^\d+$", done.output, re.MULTILINE)[-1]) - triples
    if engine == "nemo":
        with tempfile.TemporaryDirectory() as exports:
            done = measure([binary, peer.save(to_nemo(rules), ".rls"), "--no-warnings", "--export-dir", exports], limits, path)
            export_seconds = int(re.search(r"Data export:\s*(\d+)ms", done.output)[1]) / 1000
            return done.seconds - export_seconds, sum(map(count_lines, Path(exports).iterdir()))
    if engine == "flowlog":
        flags = "--str-intern", "--fact-dir", ".", "--output-dir", "-", "-B", path.parent / "flowlog"
        done = measure([peer.compile(peer.save(to_flowlog(rules), ".dl"), *flags), "-w", limits.cores], limits, path)
        return done.seconds, sum(map(int, re.findall(r"size=(\d+)", done.output)))
    source = peer.save(to_souffle(rules, " brie" * engine.endswith("brie")), ".dl")
    done = measure([peer.compile(source, "--no-warn", "--jobs=auto"), "-j", limits.cores], limits, path)
    return done.seconds, sum(map(int, re.findall(r"^r_\w+\t(\d+)$", done.output, re.MULTILINE)))


def main():
    programs = {"souffle": "souffle", "souffle-brie": "souffle", "flowlog": "flowlog-compiler", "nemo": "nmo"}
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.stratified", description=__doc__)
    parser.add_argument("workloads", nargs="*", default=list(WORKLOADS))
    parser.add_argument("--binary", help="a tessera binary")
    parser.add_argument("--peers", default=",".join(programs), help="which of %(default)s to run, if they are on the PATH")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=1, help="report the fastest of this many runs")
    parser.add_argument("--timeout", type=float, default=60, metavar="SECONDS")
    parser.add_argument("--dir", type=Path, default=Path("target/benchmarks"))
    options = parser.parse_args()
    engines = {"tessera": options.binary and Path(options.binary).resolve()}
    engines |= {name: shutil.which(programs[name]) for name in options.peers.split(",") if name in programs}
    limits, agree = Limits(options.workers, options.timeout, 7 << 30), True
    for name in options.workloads:
        counts = set()
        for engine, binary in filter(lambda it: it[1], engines.items()):
            try:
                seconds, count = min(run(engine, binary, name, options.dir.resolve() / name, limits) for _ in range(options.repeats))
                counts.add(count)
                print(f"{name:20} {engine:14} {seconds:7.2f} s {count:>11}", flush=True)
            except Failed as failure:
                print(f"{name:20} {engine:14} {failure}", flush=True)
        agree &= len(counts) == 1
    raise SystemExit(None if agree else "The counts differ.")


if __name__ == "__main__":
    main()
