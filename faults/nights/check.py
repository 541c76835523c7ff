"""Holds a history of nights against the meaning of writes. It knows nothing of faults.

A row is asserted if the filter passes it, and either its last edit adds it, or its source's head has it and no edit
masks it. The versions' records say which requests each version has, and in which order.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from pathlib import Path
from typing import Any

from .. import check as general
from .dumps import DONOR, TYPE, iri

Event = dict[str, Any]
Findings = Iterator[tuple[str, list[Event]]]
# A graph's name, and a triple.
Rows = Counter[tuple[str, str]]
DATASET_GRAPHS = ("lab", "schema")


def with_inferences(rows: Rows) -> Rows:
    inferred = set()
    for _, triple in rows:
        subject, predicate, value = triple.split(" ")
        if (predicate, value) == (TYPE, iri("Patient")):
            inferred.add(f"{subject} {iri('is')} {iri('Person')}")
        elif predicate == iri("patient"):
            inferred.add(f"{value} {iri('visit')} {subject}")
    return rows + Counter(("inferred", triple) for triple in inferred)


def owner(triple: str) -> str | None:
    found = DONOR.search(triple)
    return found[0] if found else None


def placed(line: str, default_graph: str) -> tuple[str, str]:
    if line.count(" ") == 2:
        return default_graph, line
    triple, graph = line.rsplit(" ", 1)
    return graph[:-1].rsplit("/")[-1], triple


def difference(expected: Rows, seen: Rows, fading: set[str]) -> str | None:
    """Any rows of the `fading` donors may be missing."""
    missing = [it for it in expected - seen if owner(it[1]) not in fading]
    # A blank node of such a donor may have lost its tag already.
    extra = [it for it in seen - expected if not (fading and "_:" in it[1] and owner(it[1]) in (None, *fading))]
    if missing or extra:
        return f"{len(missing)} rows are missing, as {missing[:2]}, and {len(extra)} extra, as {extra[:2]}"
    return None


def visible(rows: Rows, dataset: str | None, gone: set[str]) -> Rows:
    meant = (it for it in rows.elements() if not dataset or it[0] in DATASET_GRAPHS)
    return Counter(it for it in meant if owner(it[1]) not in gone)


class Record:
    def __init__(self, events: list[Event], folder: Path) -> None:
        self.events = events
        self.text: Callable[[str], str] = cache(lambda name: (folder / "sent" / f"{name}.nt").read_text())
        self.writes = {it["batch"]: it for it in self.of("release", "edit")}
        self.looks = [it for it in self.of("look") if it["status"] == 200]
        # The first version that has each batch, in their order, and the first that leaves it out.
        self.added: dict[str, int] = {}
        self.withdrawn: dict[str, int] = {}
        records = {it["body"]["version"]: it["body"] for it in self.of("version") if it["status"] == 200}
        for version, record in sorted(records.items()):
            self.added |= {it: version for it in record["batches"] if it not in self.added}
            self.withdrawn |= {it: version for it in record["withdrawn"] if it not in self.withdrawn}
        # A history that has broken off lacks records.
        self.known_through = next(it for it in range(len(records) + 1) if it not in records) - 1

    def of(self, *kinds: str) -> list[Event]:
        return [it for it in self.events if it["kind"] in kinds]

    def erasures_between(self, start: float, end: float) -> set[str]:
        return {it["donor"] for it in self.of("erasure") if it["start"] < end and start < it["end"]}

    def purges_between(self, start: float, end: float) -> bool:
        return any(it["start"] < end and start < it["end"] for it in self.of("erasure", "purging"))

    def asserted(self, version: int, drafted: Iterable[Event] = ()) -> Rows:
        """But for the filter."""
        heads: dict[str, str] = {}
        edits: dict[tuple[str, str], bool] = {}
        batches = (it for it, first in self.added.items() if first <= version < self.withdrawn.get(it, version + 1))
        for write in (*(self.writes[it] for it in batches if it in self.writes), *drafted):
            if write["kind"] == "release":
                heads[write["graph"]] = write["content"]
            else:
                edits |= {(write["graph"], triple): adds for adds, triple in write["rows"]}
        rows = Counter(placed(it, graph) for graph, content in heads.items() for it in self.text(content).splitlines())
        for row, adds in edits.items():
            rows[row] = int(adds)
        return +rows

    def seen(self, look: Event) -> tuple[Rows, dict[str, set[str]]]:
        """The rows, in which each blank node goes by its tag, and the labels that each tag has."""
        quads = [line.split("\t") for line in self.text(look["content"]).splitlines()]
        tags = {subject: f"_:{value[1:-1]}" for _, subject, predicate, value in quads if predicate == iri("tag")}
        labels = defaultdict(set)
        for label, tag in tags.items():
            labels[tag].add(label)
        rows = ((graph[:-1].rsplit("/")[-1], " ".join(tags.get(it, it) for it in triple)) for graph, *triple in quads)
        return Counter(rows), labels


def answers_are_exact(record: Record) -> Findings:
    """While a donor is being erased, any of their rows may be missing. Afterwards all are, in every version."""
    judged = set()
    for look in record.looks:
        fading = record.erasures_between(look["start"], look["end"])
        gone = record.erasures_between(0, look["start"]) - fading
        case = look["version"], look["dataset"], look["content"], frozenset(fading), frozenset(gone)
        if look["version"] > record.known_through or case in judged:
            continue
        judged.add(case)
        expected = with_inferences(visible(record.asserted(look["version"]), look["dataset"], gone))
        if wrong := difference(expected, record.seen(look)[0], fading):
            yield wrong, [look]


def erased_donors_stay_out(record: Record) -> Findings:
    for erasure in record.of("erasure"):
        for look in record.looks:
            if look["start"] > erasure["end"] and erasure["donor"] in record.text(look["content"]):
                yield f"{erasure['donor']} is back", [erasure, look]


def structures_keep_their_labels(record: Record) -> Findings:
    first: dict[str, tuple[set[str], Event]] = {}
    for look in {it["content"]: it for it in record.looks}.values():
        erased = record.erasures_between(0, look["end"])
        for tag, labels in record.seen(look)[1].items():
            if owner(tag) not in erased and first.setdefault(tag, (labels, look))[0] != labels:
                yield f"{tag} has other labels", [first[tag][1], look]
                break


def acknowledgements_stand(record: Record) -> Findings:
    """A write that has succeeded is in each answer that begins after the next run, and one that was refused is in none."""
    runs = [it for it in record.of("publication") if it["is_done"]]
    for write in record.of("release", "edit", "taking-back") if record.known_through > 0 else []:
        draft, first = write.get("draft"), (record.withdrawn if write["kind"] == "taking-back" else record.added)
        ends = [it["end"] for it in runs if it["draft"] == draft and it["start"] >= write["end"]]
        ends += [write["end"]] * (write["kind"] == "edit" and not draft)
        version = first.get(write["batch"])
        if write["is_done"] and ends:
            later = [it for it in record.looks if it["start"] > min(ends) and not it["tag"]]
            stale = [it for it in later if version is None or it["version"] < version]
            if stale:
                yield f"{write['batch']} is not in a later answer", [write, stale[0]]
        elif version is not None and not write["is_done"]:
            yield f"{write['batch']} was refused, and has taken effect", [write]
    asked = {it["batch"] for it in record.of("taking-back")}
    for batch in record.withdrawn.keys() - asked:
        yield f"{batch} was withdrawn unasked", []


def drafts_are_whole(record: Record) -> Findings:
    for publication in (it for it in record.of("publication") if it["draft"] and record.known_through > 0):
        own = [it for it in record.writes.values() if it["draft"] == publication["draft"] and it["is_done"]]
        versions = {record.added.get(it["batch"]) for it in own}
        if len(versions) > 1 or (None in versions) == publication["is_done"]:
            yield f"the batches of {publication['draft']} are in the versions {versions}", [publication, *own]


def refusals_have_a_cause(record: Record) -> Findings:
    """Nothing but an erasure or a purge is a cause here: a night never conflicts with curators."""
    for event in record.of("release", "edit", "taking-back", "publication", "tag"):
        if event["is_done"]:
            continue
        if event["kind"] == "edit":
            has_cause = owner(event["rows"][0][1]) in record.erasures_between(0, event["end"])
        elif event["kind"] == "taking-back":
            has_cause = record.purges_between(record.writes[event["batch"]]["start"], event["end"])
        elif event["kind"] == "tag":
            has_cause = record.purges_between(event["start"], event["end"])
        else:
            # A draft may not be published between the block of a donor and the deletion of their rows in it.
            begun = min(it["start"] for it in record.writes.values() if it["draft"] == event["draft"])
            is_blocked = event["kind"] == "publication" and event["draft"] and "which is blocked" in event["said"]
            has_cause = bool(is_blocked and record.erasures_between(begun, event["end"]))
        if not has_cause:
            yield f"a {event['kind']} is refused: {event['said'][-300:]}", [event]
    for look in record.of("look"):
        # A tag outlives a purge, but its datasets do not.
        is_dropped = look["tag"] and look["dataset"] and look["status"] in (404, 410)
        is_dropped = is_dropped and record.purges_between(0, look["end"])
        if look["status"] not in (None, 200, 503) and not is_dropped:
            yield f"a query gets {look['status']}", [look]


def versions_rise_and_tags_stay(record: Record) -> Findings:
    latest = [it for it in record.looks if not it["tag"]]
    for look in latest:
        for earlier in (it for it in latest if it["end"] < look["start"] and it["version"] > look["version"]):
            yield "an older version follows a newer one", [earlier, look]
            break
    first: dict[str, Event] = {}
    for look in (it for it in record.looks if it["tag"]):
        if first.setdefault(look["tag"], look)["version"] != look["version"]:
            yield "a tag has moved", [first[look["tag"]], look]


CHECKS = [
    ("exact", answers_are_exact),
    ("erased", erased_donors_stay_out),
    ("labels", structures_keep_their_labels),
    ("saved", acknowledgements_stand),
    ("whole", drafts_are_whole),
    ("delayed, never wrong", refusals_have_a_cause),
    ("rising", versions_rise_and_tags_stay),
]


def is_of_nights(events: list[Event]) -> bool:
    return any(it["kind"] == "command" for it in events)


def check(events: list[Event], folder: Path) -> list[general.Violation]:
    record = Record(events, folder)
    found = [general.Violation(promise, *it) for promise, holds in CHECKS for it in holds(record)]
    return found + general.check_without_contents(events)
