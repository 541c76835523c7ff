"""What a validation against SHACL shapes has found."""

import json
from dataclasses import dataclass, field

import pandas
import rdflib

from ._answers import to_frame

_COLUMNS = {
    "sh:focusNode": "focus",
    "sh:resultPath": "path",
    "sh:value": "value",
    "sh:resultSeverity": "severity",
    "sh:sourceConstraintComponent": "component",
    "sh:sourceShape": "shape",
    "sh:resultMessage": "message",
    "tessera:graph": "graph",
    "tessera:batch": "batch",
}


@dataclass(frozen=True)
class Report:
    """A validation report. It is true if the data conforms, and prints as a summary."""

    turtle: str = field(repr=False)
    """The report as the standard defines it."""

    @property
    def conforms(self) -> bool:
        """Whether there is no result, not even a warning."""
        return "\n  sh:conforms true ." in self.turtle

    def results(self, *, raw: bool = False) -> pandas.DataFrame:
        """A row for each result, with its first `message`, and the `graph` and `batch` that came last among those at fault."""
        rows = [_row(block) for block in self.turtle.split("\n  sh:result [\n")[1:]]
        lines = [[f"?{name}" for name in _COLUMNS.values()], *([row.get(it, "") for it in _COLUMNS] for row in rows)]
        return to_frame("".join("\t".join(line) + "\n" for line in lines), raw)

    def to_rdflib(self) -> rdflib.Graph:
        """The whole report as a graph."""
        return rdflib.Graph().parse(data=self.turtle, format="turtle")

    def __bool__(self) -> bool:
        return self.conforms

    def __str__(self) -> str:
        return self.turtle.split("\n# ", 1)[1].replace("\n# ", "\n").rstrip()


def _row(block: str) -> dict[str, str]:
    """The terms of one result. tessera writes each on a line of its own, and rdflib would take long and respell the literals."""
    row: dict[str, str] = {}
    for line in block.split("\n"):
        name, _, term = line.strip(" ;").partition(" ")
        if name == "tessera:origin":
            row.update(part.partition(" ")[::2] for part in term[2:-2].split(" ; ", 1))
        elif term.startswith("sh:"):
            row[name] = f"<{rdflib.SH}{term[3:]}>"
        else:
            row.setdefault(name, json.dumps(term, ensure_ascii=False) if term.startswith(("(", "[")) else term)
    return row
