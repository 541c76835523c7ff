"""Why a fact holds."""

import json
import re
from collections.abc import Iterator
from dataclasses import dataclass, field

# Whatever lies between two braces of a proof's JSON, and the second of them.
_UP_TO_BRACE = re.compile(r'((?:[^"{}]|"(?:[^"\\]|\\.)*")*)([{}])')


@dataclass(eq=False)
class Proof:
    """A fact, and the rule and premises that give it. Printing it shows the whole tree."""

    triple: str
    """As a line of N-Triples."""
    rule: str | None = None
    """None if the fact is asserted."""
    premises: list["Proof"] = field(default_factory=list)
    batch: str | None = None
    """On a cluster, the earliest batch that asserts the fact."""
    graphs: list[str | None] = field(default_factory=list)
    """The graphs that assert it. None is the unnamed graph."""
    repeated: bool = False
    """In a very large proof: its premises are left out, since they came earlier."""
    axioms: list[str] = field(default_factory=list)
    """For a step of owl-el, the axioms that it follows from, none of which can be dropped. They are printed for its premises."""
    conditions: list[str] = field(default_factory=list)
    """For a rule of an .srl file, in words: what is absent, what was counted, and what was computed or tested."""

    @staticmethod
    def from_json(text: str) -> "Proof":
        """Reads what `GET /explain` answers. It goes step by step, since `json` would give up on a deep proof."""
        path: list[Proof] = []
        for between, brace in _UP_TO_BRACE.findall(text):
            if between.startswith('"'):
                fields = json.loads("{" + between + ("]}" if brace == "{" else "}"))
                step = Proof(**{name: fields[name] for name in fields.keys() & Proof.__dataclass_fields__})
                if path:
                    path[-1].premises.append(step)
                path.append(step)
            if brace == "}" and len(path) > 1:
                path.pop()
        return path[0]

    def asserted(self) -> list["Proof"]:
        """The asserted facts that it rests on, each once."""
        return list({step.triple: step for _, step in self._steps() if step.rule is None}.values())

    def __repr__(self) -> str:
        lines = []
        for depth, step in self._steps(below_axioms=False):
            lines.append(f"{'  ' * depth}{step.triple}  # {step._reason()}")
            lines.extend("  " * (depth + 1) + "# " + condition for condition in step.conditions)
            lines.extend("  " * (depth + 1) + axiom for axiom in step.axioms)
        return "\n".join(lines)

    def _reason(self) -> str:
        if self.rule is None:
            return "asserted" if self.batch is None else f"in batch {self.batch}"
        return "shown above" if self.repeated else f"by {self.rule}"

    def _steps(self, below_axioms: bool = True) -> Iterator[tuple[int, "Proof"]]:
        waiting = [(0, self)]
        while waiting:
            depth, step = waiting.pop()
            yield depth, step
            if below_axioms or not step.axioms:
                waiting.extend((depth + 1, premise) for premise in reversed(step.premises))
