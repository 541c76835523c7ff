"""What a hospital sends each night: donors with records and anonymous things, and readings that all change.

Every row that is about a donor has the donor's name in its subject, which is also the word to search the disks for.
A blank node has a `:tag` that no other structure ever has, but for its twin. The model calls it by that tag.
"""

import random
import re
from dataclasses import dataclass, replace

NAMESPACE = "http://nights.example/"
DONORS = 40
# So many go each night that the nodes fold the releases after a few nights.
READINGS = 6000
DONOR = re.compile(r"donor\d+x")
TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>"


def iri(name: str) -> str:
    return f"<{NAMESPACE}{name}>"


def donor(number: int) -> str:
    return f"donor{number}x"


def row(subject: str, predicate: str, value: str) -> str:
    """A term that is a bare name is an IRI."""
    return " ".join(term if term[0] in '<"_' else iri(term) for term in (subject, predicate, value))


SCHEMA = [
    row("Patient", "<http://www.w3.org/2000/01/rdf-schema#subClassOf>", "Person"),
    row("patient", "<http://www.w3.org/2002/07/owl#inverseOf>", "visit"),
]
PATHS = [f"^{iri('patient')}", iri("address")]


def blank(owner: str, predicate: str, tag: str, twin: str = "") -> list[str]:
    return [row(owner, predicate, f"_:{tag}{twin}"), row(f"_:{tag}{twin}", "tag", f'"{tag}"')]


@dataclass(frozen=True)
class Dump:
    """Each number is that of the release which last changed something."""

    source: str
    readings: int
    number: int = 0
    ages: tuple[int, ...] = (0,) * DONORS
    results: tuple[int, ...] = (0,) * DONORS

    def following(self, number: int, rng: random.Random, changes_blank_nodes: bool) -> "Dump":
        def some_changed(numbers: tuple[int, ...]) -> tuple[int, ...]:
            return tuple(number if rng.random() < 0.3 else old for old in numbers)

        results = some_changed(self.results) if changes_blank_nodes else self.results
        return replace(self, number=number, ages=some_changed(self.ages), results=results)

    def entries(self) -> list[list[str]]:
        """The rows of an entry stay in one file."""
        entries = [[row(f"reading{n}", "is", f'"{self.number}"')] for n in range(self.readings)]
        for number, (age, result) in enumerate(zip(self.ages, self.results, strict=True)):
            name = donor(number)
            home, visit = f"{self.source}-home-{name}", f"{self.source}-visit{result}-{name}"
            entries += [
                [row(name, TYPE, "Patient"), row(name, "name", f'"{name}"'), row(name, "age", f'"{age}"')],
                [*blank(name, "address", home), row(f"_:{home}", "zip", '"sent"')],
                [row(visit, "patient", name)],
                [*blank(visit, "result", f"test-{visit}"), *blank(f"_:test-{visit}", "value", f"value-{visit}")],
                [*blank(visit, "tube", f"tube-{visit}"), *blank(visit, "tube", f"tube-{visit}", "~twin")],
            ]
        return entries

    def rows(self) -> list[str]:
        return [it.replace("~twin", "") for entry in self.entries() for it in entry]

    def files(self, count: int, rng: random.Random) -> list[str]:
        """Cut anew, and with labels that mean other nodes in each file and in each night."""
        entries = self.entries()
        rng.shuffle(entries)
        return [relabelled("".join(f"{it} .\n" for entry in entries[n::count] for it in entry)) for n in range(count)]

    def patch_from(self, earlier: "Dump") -> str:
        old, new = set(earlier.rows()), set(self.rows())
        return "".join(f"{code} {it} .\n" for code, rows in (("D", old - new), ("A", new - old)) for it in sorted(rows))


def relabelled(text: str) -> str:
    numbers: dict[str, int] = {}
    return re.sub(r"_:\S+", lambda label: f"_:b{numbers.setdefault(label[0], len(numbers))}", text)
