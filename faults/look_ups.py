"""Small queries that start from given subjects, and their answers. One is named "SHAPE GRAPH SUBJECT SUBJECT"."""

from collections import defaultdict

from . import data


def reachable(objects, start):
    found, frontier = set(), {start}
    while frontier := {after for step in frontier for after in objects(step, ":next")} - found:
        found |= frontier
    return found


# A pattern over the subjects $a and $b, and its rows, with the variables in alphabetical order.
SHAPES = {
    "one": ("$a rdf:type ?x", lambda objects, a, b: [(x,) for x in objects(a, "rdf:type")]),
    "star": (
        "$a rdf:type ?x . $a :next ?y",
        lambda objects, a, b: [(x, y) for x in objects(a, "rdf:type") for y in objects(a, ":next")],
    ),
    "chain": (
        "$a :next ?x . ?x :next ?y",
        lambda objects, a, b: [(x, y) for x in objects(a, ":next") for y in objects(x, ":next")],
    ),
    "union": (
        "{ ?s :next ?x } UNION { ?s owl:sameAs ?x } FILTER ( ?s = $a || ?s = $b )",
        lambda objects, a, b: [(s, x) for s in {a, b} for x in objects(s, ":next") + objects(s, "owl:sameAs")],
    ),
    "path": (
        "?s :next + ?x FILTER ( ?s IN ( $a , $b ) )",
        lambda objects, a, b: [(s, x) for s in {a, b} for x in reachable(objects, s)],
    ),
    "subquery": (
        "{ SELECT DISTINCT ?s { ?s rdf:type ?x } } FILTER ( ?s IN ( $a , $b ) )",
        lambda objects, a, b: [(s,) for s in {a, b} if objects(s, "rdf:type")],
    ),
}


def draw(rng, batches):
    """Mostly about the newest of so many linked batches, since those answers differ from version to version."""
    newest = batches // data.GROUP
    group = rng.choice([rng.randint(0, newest), newest, max(0, newest - 1), max(0, newest - 2)])
    step = f":g{group}-{rng.randrange(data.LANES)}-{rng.randrange(data.GROUP * data.STEPS)}"
    subjects = rng.sample([step, f":g{group}-thing{rng.randrange(6)}"], 2)
    return " ".join([rng.choice(list(SHAPES)), rng.choice(["expanded", "canonical"]), *subjects])


def graph_of(question):
    """None unless the question is a look-up."""
    return question.split()[1] if " " in question else None


def parameters(question):
    shape, graph, a, b = question.split()
    words = SHAPES[shape][0].replace("$a", a).replace("$b", b).split()
    where = " ".join(data.term(word) if ":" in word else word for word in words)
    return {"query": f"SELECT * {{ {where} }}"} | ({"same-as": "canonical"} if graph == "canonical" else {})


def index(triples):
    objects = defaultdict(list)
    for s, p, o in triples:
        objects[s, p].append(o)
    return objects


def answer(question, indexed):
    shape, _, a, b = question.split()
    rows = SHAPES[shape][1](lambda s, p: indexed.get((s, data.term(p)), []), data.term(a), data.term(b))
    return "".join(" ".join(row) + "\n" for row in rows).encode()
