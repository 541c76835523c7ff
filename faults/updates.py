"""SPARQL updates on a few named graphs, and what a sequence of them leaves there.

An update is a list of operations: `[verb, graph, line of N-Triples]`. A deletion without a graph is from every graph.
They draw on so few triples that their order matters,
and that deletions cut chains, split cliques and hit triples which another graph still asserts.
"""

import json
import random
from collections import defaultdict

from .data import ntriples, term

GRAPHS = [term(f":graph-{number}") for number in range(3)]
NEXT = term(":next")
TRIPLES = (
    ntriples(
        [f":edited-{i} :next :edited-{i + 1}" for i in range(6)]
        + [f":edited-{i} rdf:type :Reached" for i in (0, 3)]
        + [f":alias-{i} owl:sameAs :alias-{i + 1}" for i in range(3)]
        + [":alias-0 owl:sameAs :edited-2", ":alias-3 owl:sameAs :edited-5", ":Step rdfs:subClassOf :Edited"]
    )
    .decode()
    .splitlines()
)
COUNTER_GRAPH, VALUE, READING, SAME_AS = map(term, (":counters", ":value", ":reading", "owl:sameAs"))
COUNTERS = [term(f":counter-{number}") for number in range(6)]
# A counter is read only through this axiom, so an update reads what another's batch implies, and not what it says.
COUNTER_AXIOM = [["insert", COUNTER_GRAPH, f"{VALUE} {term('rdfs:subPropertyOf')} {READING} ."]]


def draw(rng):
    verbs = rng.choices(["insert", "delete", "clear"], [10, 8, 1], k=rng.randint(1, 6))
    operations = [[verb, rng.choice(GRAPHS), rng.choice(TRIPLES)] for verb in verbs]
    # A generator of its own, so that a seed still gives all the requests that it gave before there were these.
    own = random.Random(json.dumps(operations))
    if own.random() < 0.3:
        operations.insert(own.randint(0, len(operations)), ["delete", None, own.choice(TRIPLES)])
    return operations


def draw_write(rng):
    """A method of the Graph Store Protocol, a graph, and the lines of the body."""
    (method,) = rng.choices(["PUT", "POST", "DELETE"], [3, 2, 1])
    return method, rng.choice(GRAPHS), [] if method == "DELETE" else rng.sample(TRIPLES, rng.randint(1, 10))


def reversal(rng):
    """Turns a graph's links round."""
    return [["reverse", rng.choice(GRAPHS), None]]


def draw_count(rng):
    """Sets a counter to one more than the highest reading of itself or another, or now and then links or parts two counters."""
    target, other = rng.choices(COUNTERS, [5, 2, 1, 1, 1, 1], k=2)
    if rng.random() < 0.1:
        link = rng.choice([0, 1, 4])
        verb = rng.choice(["insert", "delete", "delete"])
        return [[verb, COUNTER_GRAPH, f"{COUNTERS[link]} {SAME_AS} {COUNTERS[link + 1]} ."]]
    return [["count", COUNTER_GRAPH, [target, rng.choice([target, other])]]]


def count(lines, target, source):
    """The counters' graph after such an update."""
    triples, clique = [line.split()[:3] for line in lines], {source}
    for _ in COUNTERS:
        clique |= {end for s, p, o in triples if p == SAME_AS and {s, o} & clique for end in (s, o)}
    highest = max((int(o.strip('"')) for s, p, o in triples if p == VALUE and s in clique), default=0)
    return {line for line in lines if not line.startswith(f"{target} {VALUE} ")} | {f'{target} {VALUE} "{highest + 1}" .'}


def sparql(operations):
    def text(verb, graph, line):
        def within(pattern):
            return f"{{ GRAPH {graph} {{ {pattern} }} }}" if graph else f"{{ {pattern} }}"

        if verb == "count":
            old, new = (within(f"{line[0]} {VALUE} {variable}") for variable in ("?old", "?new"))
            number = "<http://www.w3.org/2001/XMLSchema#integer>(?read)"
            highest = f"SELECT (STR(COALESCE(MAX({number}), 0) + 1) AS ?new) {{ {line[1]} {READING} ?read }}"
            return f"DELETE {old} INSERT {new} WHERE {{ {{ {highest} }} OPTIONAL {old} }}"
        if verb == "reverse":
            links = within(f"?s {NEXT} ?o")
            return f"DELETE {links} INSERT {within(f'?o {NEXT} ?s')} WHERE {links}"
        return f"CLEAR SILENT GRAPH {graph}" if verb == "clear" else f"{verb.upper()} DATA {within(line)}"

    return " ;\n".join(text(*operation) for operation in operations).encode()


def is_update(content):
    """Whether a batch's recorded content is a list of operations in JSON, and not N-Triples."""
    return content.startswith(b"[")


def graphs_after(contents):
    """The lines of each graph after these updates."""
    graphs = defaultdict(set)
    for verb, graph, line in (operation for content in contents for operation in json.loads(content)):
        if verb == "insert":
            graphs[graph].add(line)
        elif verb == "delete":
            for held in [graphs[graph]] if graph else graphs.values():
                held.discard(line)
        elif verb == "clear":
            graphs[graph].clear()
        elif verb == "count":
            graphs[graph] = count(graphs[graph], *line)
        else:
            triples = [line.split()[:3] for line in graphs[graph]]
            graphs[graph] = {f"{o} {p} {s} ." if p == NEXT else f"{s} {p} {o} ." for s, p, o in triples}
    return graphs


def replay(contents, only=None):
    """What the graphs assert together after these updates, or `only` one of them, as N-Triples."""
    graphs = graphs_after(contents)
    lines = graphs[only] if only else set().union(*graphs.values())
    return "".join(line + "\n" for line in sorted(lines)).encode()


def effect(contents, closure):
    """What the last of these updates adds and deletes, and the least and the most of its deletions that `closure` has.

    Those differ by the triples that it also inserts, and those that no graph held.
    """
    before, after = (
        {(graph, line) for graph, lines in graphs_after(some).items() for line in lines}
        for some in (contents[:-1], contents)
    )
    gone, operations = {line for _, line in before - after}, json.loads(contents[-1])
    named, inserted = ({line for verb, _, line in operations if verb == wanted} for wanted in ("delete", "insert"))
    inserted |= {line for _, line in after} if operations[0][0] in ("reverse", "count") else set()
    return len(after - before), len(before - after), len((gone - inserted) & closure), len((gone | named) & closure)
