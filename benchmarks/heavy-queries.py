#!/usr/bin/env python3
"""Times heavy queries on a cluster that holds `tessera generate`. Each reads 3.4% of the generated triples or more.

    heavy-queries.py URL                         # each query three times
    heavy-queries.py URL --check                 # also works out each answer here, from the matches of single patterns
    heavy-queries.py URL,URL,URL --beside 'tessera query-load --triples 1B --heavy 0 --exports 0'

With `--beside`, three clients repeat the queries for as long as that command runs. A check reads tens of millions of rows for each
billion triples, which takes minutes and a few GB. `TESSERA_TOKEN` is sent if it is set.
"""
import argparse
import heapq
import itertools
import os
import statistics
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

PREFIX = "PREFIX : <https://ontology.verdant.example/core#> "


def rows(url, query):
    headers = {"Accept": "text/tab-separated-values"}
    if token := os.environ.get("TESSERA_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    body = urllib.parse.urlencode({"query": PREFIX + query, "timeout": 1800}).encode()
    try:
        with urllib.request.urlopen(urllib.request.Request(f"{url}/sparql", body, headers)) as answer:
            rest = b""
            answer.readline()
            while piece := answer.read(1 << 20):
                *lines, rest = (rest + piece).split(b"\n")
                yield from (line.decode() for line in lines)
    except urllib.error.HTTPError as error:
        raise RuntimeError(f"{error.code}: {error.read().decode()}") from None


def subjects(url, predicate):
    return rows(url, f"SELECT ?s {{ ?s {predicate} ?o }}")


def objects(url, predicate):
    return rows(url, f"SELECT ?o {{ ?s {predicate} ?o }}")


def optional(url):
    teachers, solutions, matched = Counter(objects(url, ":teaches")), 0, 0
    for course in objects(url, ":takesCourse"):
        solutions += teachers.get(course, 1)
        matched += teachers.get(course, 0)
    return [f"{solutions}\t{matched}"]


def minus(url):
    taught = set(objects(url, ":teaches"))
    return [str(sum(course not in taught for course in objects(url, ":takesCourse")))]


def grouped_join(url):
    articles, counts = Counter(objects(url, ":author")), Counter()
    for row in rows(url, "SELECT ?person ?department { ?person :worksFor ?department }"):
        person, department = row.split("\t")
        counts[department] += articles[person]
    largest = heapq.nsmallest(10, counts.items(), key=lambda item: (-item[1], item[0][1:-1]))
    return [f"{department}\t{count}" for department, count in largest]


def top_ten(url):
    return heapq.nsmallest(10, objects(url, ":name"), key=lambda name: name[1:-1])


def many_groups(url):
    return [str(len({hash(title) for title in objects(url, ":title") if "cancer" not in title}))]


# Each with the function that works out its answer.
QUERIES = {
    "optional": (
        """SELECT (COUNT(*) AS ?solutions) (COUNT(?teacher) AS ?matched)
           { ?student :takesCourse ?course OPTIONAL { ?teacher :teaches ?course } }""",
        optional,
    ),
    "minus": ("SELECT (COUNT(*) AS ?n) { ?student :takesCourse ?course MINUS { ?teacher :teaches ?course } }", minus),
    "grouped join": (
        """SELECT ?department (COUNT(*) AS ?n) { ?article :author ?person . ?person :worksFor ?department }
           GROUP BY ?department ORDER BY DESC(?n) ?department LIMIT 10""",
        grouped_join,
    ),
    "top ten": ("SELECT ?name { ?student :name ?name } ORDER BY ?name LIMIT 10", top_ten),
    "many groups": (
        "SELECT (COUNT(DISTINCT ?title) AS ?n) { ?article :title ?title FILTER(!CONTAINS(?title, 'cancer')) }",
        many_groups,
    ),
}


def timed(url, name):
    start = time.monotonic()
    answer = list(rows(url, QUERIES[name][0]))
    return time.monotonic() - start, answer


def repeat_beside(command, urls, answers):
    def client(number):
        times = []
        for name in itertools.islice(itertools.cycle(answers), number, None):
            if load.poll() is not None:
                return times
            seconds, answer = timed(urls[number % len(urls)], name)
            assert answer == answers[name], f"{name}: {answer}"
            times.append(seconds)

    load = subprocess.Popen(command, shell=True)
    with ThreadPoolExecutor(3) as clients:
        times = sum(clients.map(client, range(3)), [])
    print(f"beside that: {len(times)} heavy queries, median {statistics.median(times):.2f} s, slowest {max(times):.2f} s")
    return load.returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("urls", type=lambda text: text.split(","))
    parser.add_argument("--only", action="append", choices=QUERIES)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--beside", metavar="COMMAND")
    args = parser.parse_args()

    answers = {}
    for name in args.only or QUERIES:
        times, given = zip(*(timed(args.urls[0], name) for _ in range(args.repeats)))
        answers[name] = given[0]
        assert all(answer == given[0] for answer in given), f"{name}: {given}"
        each = " ".join(f"{seconds:.2f}" for seconds in times)
        print(f"{name:14} {statistics.median(times):7.2f} s  ({each})  {given[0][0][-60:]}", flush=True)
    is_well = not args.beside or repeat_beside(args.beside, args.urls, answers)
    if args.check:
        with ProcessPoolExecutor(len(answers)) as pool:
            checks = {name: pool.submit(QUERIES[name][1], url) for name, url in zip(answers, itertools.cycle(args.urls))}
            for name, check in checks.items():
                is_right = check.result() == answers[name]
                print(f"{name:14} {'right' if is_right else f'WRONG: {answers[name]} is not {check.result()}'}", flush=True)
                is_well &= is_right
    sys.exit(not is_well)


if __name__ == "__main__":
    main()
