#!/usr/bin/env python3
"""Graphs that the generator would flatter an engine by never making. Each has about N triples.

    shapes.py SHAPE N > graph.nt      the three-way shape needs `--rules owl-horst --rules three-way.n3`
"""
import random
import sys

TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>"
rdfs = "<http://www.w3.org/2000/01/rdf-schema#{}>".format
owl = "<http://www.w3.org/2002/07/owl#{}>".format
term = "<http://example.org/{}/{}>".format
dice = random.Random(1)
pick, sample = dice.randrange, dice.sample


def uneven(count):
    """A number below `count`, small ones far more often."""
    return int(count ** (pick(1 << 30) / (1 << 30))) - 1


def predicates(n):
    """5,000 predicates, each with a domain, a range and a parent."""
    for p in range(5000):
        yield term("p", p), rdfs("domain"), term("c", p % 300)
        yield term("p", p), rdfs("range"), term("c", p % 170)
        yield term("p", p), rdfs("subPropertyOf"), term("q", p // 10)
    for _ in range(n):
        yield term("n", pick(n // 10)), term("p", pick(5000)), term("n", uneven(n // 10))


def hierarchy(n):
    """Half of the triples are a random tree of classes, and the others their instances."""
    for c in range(1, n // 2):
        yield term("c", c), rdfs("subClassOf"), term("c", pick(c))
        yield term("n", c), TYPE, term("c", pick(c))


def hub_subject(n):
    """One subject has a tenth of all triples."""
    yield term("p", 0), rdfs("range"), term("c", 0)
    yield term("p", 0), owl("inverseOf"), term("p", 1)
    for i in range(n):
        yield term("n", 0 if i % 10 == 0 else pick(n // 10)), term("p", 0), term("m", i)


def dependent_equalities(n):
    """Pairs of lists 200 long, where each merge is what reveals the next."""
    yield term("p", 0), TYPE, owl("FunctionalProperty")
    for pair in range(n // 400):
        yield term(f"a{pair}", 0), owl("sameAs"), term(f"b{pair}", 0)
        for side in (f"a{pair}", f"b{pair}"):
            for i in range(200):
                yield term(side, i), term("p", 0), term(side, i + 1)


def long_literals(n):
    """One triple in fifty has a literal of 20 kB."""
    for i in range(n):
        text = random.Random(i).randbytes(10_000).hex() if i % 50 == 0 else i
        yield term("n", i // 5), term("p", i % 5), f'"{text}"'


def long_path(n):
    """One transitive path, with a closure of n triples."""
    yield term("p", 0), TYPE, owl("TransitiveProperty")
    for i in range(int((2 * n) ** 0.5)):
        yield term("n", i), term("p", 0), term("n", i + 1)


def flood(n):
    """One of the generator's late rounds, as wide as asked for: 38 million triples is that round at 3 billion."""
    for marker in range(64):
        yield term("m", marker), owl("onProperty"), term("p", marker % 2)
        yield term("m", marker), owl(("allValuesFrom", "someValuesFrom")[marker % 2]), term("m", marker)
    for step in range(n // 38):
        group = step // 48
        for place in range(16):
            yield term("a", step), TYPE, term("m", (group % 16 // 2 * 4 + place) % 32 * 2 + group % 2)
        for before in sample(range(group * 48, group * 48 + 48), 22):
            ends = term("a", before), term("b", step)
            yield ends[group % 2], term("p", group % 2), ends[1 - group % 2]


def three_way(n):
    """Drugs target proteins, which genes encode, which cause diseases. Proteins are uneven."""
    for i in range(n // 3):
        yield term("drug", pick(n // 10)), term("p", "targets"), term("protein", uneven(n // 3))
        yield term("gene", pick(n // 3)), term("p", "encodes"), term("protein", i)
        yield term("gene", i), term("p", "causes"), term("disease", uneven(10_000))


if __name__ == "__main__":
    shape = globals()[sys.argv[1].replace("-", "_")]
    sys.stdout.writelines(f"{s} {p} {o} .\n" for s, p, o in shape(int(sys.argv[2])))
