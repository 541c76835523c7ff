"""A verdict on each promise of the list in PROMISES.md. A promise is held only if something was there to break it."""

import re
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from .nights.check import Event
from .runner import ROOT, Outcome
from .scenarios import SCENARIOS

CONSORTIUM = [name for name in SCENARIOS if name.startswith("consortium-")]


def of(*kinds: str, **fields: object) -> Callable[[Event], bool]:
    return lambda event: event["kind"] in kinds and all(event.get(name) == it for name, it in fields.items())


def ingest(holds: Callable[[list[str]], bool]) -> Callable[[Event], bool]:
    return lambda event: of("command", code=0)(event) and event["words"][0] == "ingest" and holds(event["words"])


answer = of("look", status=200)
WRITES = ("exact", "saved")
# For each kind of case: the events that are one, and the names under which the checkers report a breach.
CASES: dict[str, tuple[Callable[[Event], bool], tuple[str, ...]]] = {
    "writes": (of("release", "edit", is_done=True), ("saved",)),
    "latest-answers": (of("look", status=200, tag=None), ("exact", "rising")),
    "commands": (of("command"), ("delayed, never wrong",)),
    "demands": (of("demand"), ("progress",)),
    "withdrawals": (of("taking-back", is_done=True), WRITES),
    "records": (of("record", status=200), ("on record",)),
    "releases": (ingest(lambda words: "--replace" in words and "--part" not in words), WRITES),
    "parts": (ingest(lambda words: "--part" in words), WRITES),
    "quads": (of("release", graph="registry", is_done=True), WRITES),
    "patches": (ingest(lambda words: words[-1].endswith(".rdfp")), WRITES),
    "broken-downloads": (of("trespass", what="a broken download"), ("refused",)),
    "half-releases": (of("trespass", what="half a release"), ("refused",)),
    "unchecked-changes": (of("trespass", what="an unchecked change"), ("refused",)),
    "tables": (of("release", graph="ward", is_done=True), WRITES),
    "interruptions": (of("command", code=-9), WRITES),
    "corrections": (lambda it: of("edit", is_done=True)(it) and it["graph"] not in ("notes", "schema"), WRITES),
    "labels": (answer, ("labels",)),
    "publications": (lambda it: of("publication", is_done=True)(it) and bool(it["draft"]), ("whole", "exact")),
    "previews": (of("preview", status=200), ("previewed",)),
    "overtaken-drafts": (of("trespass", what="an overtaken draft"), ("refused",)),
    "uncontested-drafts": (lambda it: it["kind"] == "publication" and bool(it["draft"]), ("delayed, never wrong",)),
    "tags": (lambda it: answer(it) and bool(it["tag"]), ("exact", "rising", "erased")),
    "redactions": (of("look", is_redacted=True), ("redacted",)),
    "copies": (of("copy"), ("followed",)),
    "late-copies": (of("lateness"), ("followed",)),
    "exports": (of("assertions"), ("exported",)),
    "datasets": (lambda it: answer(it) and bool(it["dataset"]), ("exact",)),
    "intrusions": (lambda it: it["kind"] == "intrusion" and it["status"] not in (None, 503), ("guarded",)),
    "erasures": (of("erasure", is_done=True), ("erased",)),
    "blocked-writes": (of("trespass", what="an erased donor"), ("refused",)),
    "disks": (lambda it: it["kind"] == "search" and it["place"] in ("a disk", "a node that is up"), ("purged",)),
    "archives": (lambda it: it["kind"] == "search" and it["place"] in ("the archive", "a later backup"), ("purged",)),
    "restores": (of("restored"), ("restored",)),
    "disasters": (of("disaster"), WRITES),
}


@dataclass
class Promise:
    number: str
    text: str
    scenarios: list[str]
    cases: list[str]
    known_issues: list[str]


def promises() -> list[Promise]:
    lines = (ROOT / "faults/PROMISES.md").read_text().splitlines()
    rows = ([cell.strip() for cell in line.split("|")[1:-1]] for line in lines if re.match(r"\| \d+ \|", line))
    return [Promise(number, text, *(re.findall("`(.+?)`", it) for it in names)) for number, text, *names in rows]


def scenarios(listed: list[Promise]) -> list[str]:
    return [*CONSORTIUM, *sorted({name for promise in listed for name in promise.scenarios})]


def verdict(promise: Promise, outcomes: dict[str, Outcome]) -> tuple[str, str]:
    """Any failure of one of its scenarios counts against a promise."""
    names = {name for case in promise.cases for name in CASES[case][1]}
    failed = [name for name in promise.scenarios if outcomes[name].violations]
    failed += [name for name in CONSORTIUM if any(it.promise in names for it in outcomes[name].violations)]
    events = [event for name in CONSORTIUM for event in outcomes[name].events]
    counts = {case: sum(map(CASES[case][0], events)) for case in promise.cases}
    if failed:
        return "BROKEN", ", ".join(failed)
    if known := [it for it in promise.known_issues if (ROOT / "known_issues" / f"{it}.py").exists()]:
        return "broken by a known issue", ", ".join(known)
    evidence = [*promise.scenarios, *(f"{count} {case}" for case, count in counts.items())]
    return "held" if evidence and all(counts.values()) else "not checked", ", ".join(evidence)


def verdicts(listed: list[Promise], outcomes: dict[str, Outcome]) -> str:
    judged = [(promise, *verdict(promise, outcomes)) for promise in listed]
    totals = Counter(word for _, word, _ in judged)
    lines = [f"{it.number:>3} {word:23} {it.text} [{why}]" for it, word, why in judged]
    return "\n".join([*lines, f"of {len(listed)} promises: " + ", ".join(f"{n} {word}" for word, n in totals.items())])
