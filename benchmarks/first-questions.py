#!/usr/bin/env python3
"""Times the first queries that anyone types, and checks their answers against queries that are answered in another way.

    first-questions.py URL [--words 'kinase cancer'] [--thorough]

A check that is `--thorough` reads every triple, which takes minutes on billions. `TESSERA_TOKEN` is sent if it is set.
"""
import argparse
import json
import os
import time
import urllib.error
import urllib.parse
import urllib.request

TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>"
LABEL = "<http://www.w3.org/2000/01/rdf-schema#label>"
CANONICAL = {"same-as": "canonical"}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("url")
parser.add_argument("--words", action="append", default=[])
parser.add_argument("--thorough", action="store_true")
args = parser.parse_args()


def fetch(path, data=None):
    headers = {"Accept": "text/tab-separated-values, application/json"}
    if token := os.environ.get("TESSERA_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    try:
        return urllib.request.urlopen(urllib.request.Request(f"{args.url.rstrip('/')}/{path}", data, headers)).read().decode()
    except urllib.error.HTTPError as error:
        raise SystemExit(f"refused: {error.read().decode()}")


def ask(query, **parameters):
    body = urllib.parse.urlencode({"query": query, "version": STATUS["version"], "timeout": 900, **parameters})
    return [line.split("\t") for line in fetch("sparql", body.encode()).split("\n")[1:-1]]


def timed(name, query, **parameters):
    seconds = []
    for _ in range(3):
        started = time.monotonic()
        rows = ask(query, **parameters)
        seconds.append(f"{time.monotonic() - started:7.3f}")
    print(f"{name:34}{' '.join(seconds)} s  {rows[0][0] if len(rows) == 1 else f'{len(rows)} rows'}", flush=True)
    return rows


def check(what, holds):
    print(f"  {'ok' if holds else 'WRONG'}: {what}", flush=True)
    results.append(holds)


def count(pattern):
    return f"SELECT (COUNT(*) AS ?n) {{ {pattern} }}"


def counts(key, pattern):
    return f"SELECT {key} (COUNT(*) AS ?n) {{ {pattern} }} GROUP BY {key}"


def as_dict(rows):
    return {key: int(n) for key, n in rows}


STATUS, results = json.loads(fetch("status")), []
print(f"version {STATUS['version']}, {STATUS['triples']:,} triples in canonical form; each query three times")
[[everything]] = timed("COUNT(*)", count("?s ?p ?o"))
[[types]] = timed("COUNT(*) of rdf:type", count("?s a ?o"))
timed("COUNT(*), canonical", count("?s ?p ?o"), **CANONICAL)
predicates = timed("DISTINCT ?p", "SELECT DISTINCT ?p { ?s ?p ?o }")
by_predicate = as_dict(timed("counts by predicate", counts("?p", "?s ?p ?o")))
largest = as_dict(timed("the 20 largest classes", counts("?o", "?s a ?o") + " ORDER BY DESC(?n) LIMIT 20"))
check("the counts by predicate add up", (sum(by_predicate.values()), by_predicate[TYPE]) == (int(everything), int(types)))
check("the predicates are the same", sorted(by_predicate) == sorted(p for p, in predicates))
named = [it for it in largest if it.startswith("<")]
check("each large class, counted alone", all(ask(count(f"?s a {it}")) == [[str(largest[it])]] for it in named[::4]))

for words in args.words:
    found = timed(f"search for {words}", f"SELECT ?s ?o ?p {{ ?s <urn:tessera:search> ({json.dumps(words)} ?o ?p) }}", **CANONICAL)
    check("all have the words", all(word in label.lower() for _, label, _ in found for word in words.lower().split()))
    if args.thorough:
        tests = " ".join(f"FILTER CONTAINS(LCASE(?o), {json.dumps(word)})" for word in words.lower().split())
        plain = {label for label, in ask(f"SELECT DISTINCT ?o {{ ?s {LABEL} ?o {tests} }} ORDER BY STRLEN(?o) LIMIT 100")}
        check(f"a filter's {len(plain)} shortest are among them", plain <= {label for _, label, _ in found})

if args.thorough:
    # A pattern that starts from VALUES is matched, and not counted off the headers.
    matched = {p: int(ask(count(f"VALUES ?p {{ {p} }} ?s ?p ?o"))[0][0]) for p in by_predicate}
    check("each predicate, by reading its triples", matched == by_predicate)
# Last, since there may be more classes than a query has memory for.
by_class = as_dict(timed("counts of all classes", counts("?o", "?s a ?o")))
check("the counts by class add up", sum(by_class.values()) == int(types))
check("the largest are among them", sorted(by_class.values())[-20:] == sorted(largest.values()))
raise SystemExit(0 if all(results) else "some answers are wrong")
