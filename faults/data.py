"""Batches that make a wrong closure visible.

Most derived facts here have one proof only, at the end of a long chain of rounds, so a lost message or delta is never
made up for. Batches four apart in number share nothing but the schema, which keeps the closure linear in their number;
the four of a group join each other's chains, classes and cliques.
"""

import random
import subprocess

EX = "http://faults.example/"
PREFIXES = {
    "": EX,
    "rdf": "http://www.w3.org/1999/02/22-rdf-syntax-ns#",
    "rdfs": "http://www.w3.org/2000/01/rdf-schema#",
    "owl": "http://www.w3.org/2002/07/owl#",
}
GROUP, LANES, STEPS = 4, 3, 10


def term(name):
    if name[0] in '_"?':
        return name
    prefix, local = name.split(":")
    return f"<{PREFIXES[prefix]}{local}>"


def ntriples(triples):
    return "".join(" ".join(map(term, triple.split())) + " .\n" for triple in triples).encode()


SCHEMA = ntriples(
    [
        ":Reached owl:onProperty :next",
        ":Reached owl:allValuesFrom :Reached",
        ":Reached rdfs:subClassOf :Step",
        ":previous owl:inverseOf :next",
        ":within rdf:type owl:TransitiveProperty",
        ":key rdf:type owl:InverseFunctionalProperty",
        ":narrower rdfs:subPropertyOf rdfs:subClassOf",
    ]
)


def chains(name, first, steps, lanes):
    """Links along which `:Reached` travels, one step a round."""
    return [
        f":{name}-{lane}-{i} :next :{name}-{lane}-{i + 1}" for lane in range(lanes) for i in range(first, first + steps)
    ]


def starts(name, lanes):
    return [f":{name}-{lane}-0 rdf:type :Reached" for lane in range(lanes)]


def deep(name, lanes):
    """A batch that needs forty rounds by itself."""
    return ntriples(chains(name, 0, 40, lanes) + starts(name, lanes))


def exploding(name):
    """A batch whose closure has over a billion triples."""
    return ntriples(f":{name}-{i} :within :{name}-{i + 1}" for i in range(50_000))


def linked(seed, number, variant=""):
    """Batch `number`: a quarter of its group's chains, with equalities and schema that reach into the other quarters."""
    rng = random.Random(f"{seed}/{number}/{variant}")
    group, place = divmod(number, GROUP)
    name, own = f"g{group}", f"b{number}{variant}"

    def any_of(kind, count):
        return f":{name}-{kind}{rng.randrange(count)}"

    def step():
        return f":{name}-{rng.randrange(LANES)}-{rng.randrange(GROUP * STEPS)}"

    triples = chains(name, place * STEPS, STEPS, LANES) + chains(own, 0, 5, 1) + starts(own, 1)
    if place == group % GROUP:
        triples += starts(name, LANES)
    triples += [
        f":{own} :holds :first",
        f"{any_of('thing', 6)} owl:sameAs {any_of('thing', 6)}",
        f"{step()} owl:sameAs {any_of('thing', 6)}",
        f'{any_of("thing", 6)} :key "{name}-{rng.randrange(3)}"',
        f"{any_of('Class', 4)} {rng.choice([':narrower', 'rdfs:subClassOf', 'owl:sameAs'])} {any_of('Class', 4)}",
        f"{step()} rdf:type {any_of('Class', 4)}",
        f"{any_of('link', 2)} rdfs:subPropertyOf {rng.choice([':next', ':within'])}",
        f"{any_of('link', 2)} rdfs:range {any_of('Class', 4)}",
        f"{step()} {any_of('link', 2)} {any_of('place', 5)}",
        f"{any_of('place', 5)} :within {any_of('place', 5)}",
        f"{step()} :next _:same-label-in-every-batch",
        f":{own} :holds :last",
    ]
    return ntriples(dict.fromkeys(triples))


def perhaps_derived(rng, batches, kind):
    """A fact at the end of a chain through the first so many linked batches. It holds if enough of them are in."""
    step = f":g{rng.randint(0, batches // GROUP)}-{rng.randrange(LANES)}-{rng.randrange(GROUP * STEPS)}"
    return [term(step), term("rdf:type"), term(kind)]


def generated(binary, seed, night, triples=4000):
    hard = {2: ["--hard", "ontology"], 4: ["--hard", "merge"]}.get(night % 5, [])
    command = [binary, "generate", "--triples", str(triples), "--seed", str(seed), "--night", str(night), *hard]
    return subprocess.run(command, check=True, capture_output=True).stdout.removesuffix(b"# end\n")
