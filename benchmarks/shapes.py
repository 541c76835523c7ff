"""Writes a biobank's patients, samples and results as N-Triples, for timing `tessera validate` with shapes.ttl.

    python3 benchmarks/shapes.py FIRST COUNT > data.nt

Each patient has about 50 triples. One record in a thousand has an error. A few codes and sites are far more common than the rest.
"""

import random
import sys
from collections.abc import Iterator

EX = "http://example.org/"
TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>"
SUBCLASS = "<http://www.w3.org/2000/01/rdf-schema#subClassOf>"
CODES = 20_000


def typed(text: object, datatype: str) -> str:
    return f'"{text}"^^<http://www.w3.org/2001/XMLSchema#{datatype}>'


def record(rng: random.Random, name: str, kind: str, values: dict[str, str]) -> Iterator[str]:
    if rng.random() < 0.001:
        spoilt = rng.choice(sorted(values))
        values[spoilt] = rng.choice(["", '"unknown"', f"<{EX}nobody>", typed(-1, "decimal")])
    yield f"<{EX}{name}> {TYPE} <{EX}{kind}> .\n"
    yield from (f"<{EX}{name}> <{EX}{key}> {value} .\n" for key, value in values.items() if value)


def patient(number: int) -> Iterator[str]:
    rng = random.Random(number)

    def day(year: int) -> str:
        return f"{year}-{rng.randint(1, 12):02}-{rng.randint(1, 28):02}"

    def moment(year: int) -> str:
        return typed(f"{day(year)}T{rng.randrange(24):02}:{rng.randrange(60):02}:00Z", "dateTime")

    values = {
        "id": f'"P{number:08}"',
        "born": typed(day(rng.randint(1930, 2010)), "date"),
        "sex": f"<{EX}{rng.choice(['female', 'male'])}>",
        "site": f"<{EX}site{int(50 ** rng.random())}>",
        "consents": typed(str(rng.random() > 0.001).lower(), "boolean"),
    }
    yield from record(rng, f"patient{number}", "Patient", values)
    for sample in (f"sample{number}-{it}" for it in range(rng.randint(1, 5))):
        values = {"donor": f"<{EX}patient{number}>", "taken": moment(2020), "stored": moment(2021)}
        values["volume"] = typed(rng.randint(1, 999) / 10, "decimal")
        yield from record(rng, sample, rng.choice(["Blood", "Tissue"]), values)
        for result in range(rng.randint(1, 3)):
            values = {"of": f"<{EX}{sample}>", "code": f"<{EX}code{int(CODES ** rng.random())}>", "unit": '"mg/L"'}
            values["amount"] = typed(rng.randint(1, 99_999) / 100, "decimal")
            yield from record(rng, f"{sample}-{result}", "Result", values)


def terminology() -> Iterator[str]:
    yield from (f"<{EX}{kind}> {SUBCLASS} <{EX}Sample> .\n" for kind in ("Blood", "Tissue"))
    yield from (f"<{EX}site{it}> {TYPE} <{EX}Site> .\n" for it in range(50))
    yield from (f"<{EX}code{it}> {TYPE} <{EX}Code{it // 20}> .\n" for it in range(CODES))
    yield from (f"<{EX}Code{it}> {SUBCLASS} <{EX}Code{it // 4 if it else ''}> .\n" for it in range(CODES // 20))


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    sys.stdout.writelines(terminology() if first == 0 else [])
    for number in range(first, first + count):
        sys.stdout.writelines(patient(number))
