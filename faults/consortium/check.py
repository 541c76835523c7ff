"""Holds a history of the consortium against the promises. The meaning of writes is that of the nights' checker."""

import math
from collections import Counter
from pathlib import Path

from .. import check as general
from ..nights import check as nights
from ..nights.check import Event, Findings, Rows, difference, owner, visible, with_inferences
from ..nights.dumps import TYPE, iri


class Record(nights.Record):
    """The records are those that the last cluster tells. A version that a restore has skipped is not judged.

    An erasure that has failed is a breach by itself, and counts as going on for ever.
    """

    def __init__(self, events: list[Event], folder: Path) -> None:
        events = [it | {"end": math.inf} if it["kind"] == "erasure" and not it["is_done"] else it for it in events]
        told = {it["number"]: it for it in events if it["kind"] == "record"}
        self.skipped = {number for number, it in told.items() if it["status"] == 410}
        records = [it | {"kind": "version"} for it in told.values()]
        super().__init__([it for it in events if it["kind"] != "version"] + records, folder)
        self.folder, self.known_through = folder, len(told) - 1
        self.looks = [it for it in self.looks if self.knows(it["version"])]

    def knows(self, version: int) -> bool:
        return version <= self.known_through and version not in self.skipped

    def erased_for(self, read: Event) -> tuple[set[str], set[str]]:
        """The donors who were gone before a read, and those who were being erased meanwhile."""
        fading = self.erasures_between(read["start"], read["end"])
        return self.erasures_between(0, read["start"]) - fading, fading

    def erased_in(self, version: int) -> tuple[set[str], set[str]]:
        """The same for a version, whenever it was read."""
        gone, fading = set(), set()
        latest = [it for it in self.looks if not it["tag"]]
        for erasure in self.of("erasure"):
            if any(it["start"] > erasure["end"] and it["version"] <= version for it in latest):
                gone.add(erasure["donor"])
            elif not any(it["end"] < erasure["start"] and it["version"] >= version for it in latest):
                fading.add(erasure["donor"])
        return gone, fading


def closure(rows: Rows) -> Rows:
    """As triples in no graph. Twins have one name here, and so count twice."""
    triples: Rows = Counter()
    for (_, triple), count in with_inferences(rows).items():
        key = "", triple.replace(f"{iri('is')} {iri('Person')}", f"{TYPE} {iri('Person')}")
        triples[key] = max(triples[key], count)
    return triples


def followers_keep_in_step(record: Record) -> Findings:
    """After each transaction the copy is that version's closure, but for what the rules say of the schema itself."""
    for copy in record.of("copy"):
        if copy["idle"] or copy["repeated"]:
            yield f"a follower's rows change nothing: {copy['idle']}", [copy]
        if copy["version"] < copy["since"]:
            yield "a follower is led back", [copy]
        if record.knows(copy["version"]):
            gone, fading = record.erased_in(copy["version"])
            triples = [line.split(" ") for line in record.text(copy["content"]).splitlines()]
            tags = {subject: f"_:{value[1:-1]}" for subject, predicate, value in triples if predicate == iri("tag")}
            seen = Counter(("", " ".join(tags.get(it, it) for it in triple)) for triple in triples)
            expected = closure(visible(record.asserted(copy["version"]), copy["dataset"], gone))
            of_schema = Counter(
                it for it in seen - expected if it[1].count("<http://www.w3.org/") and not is_data(it[1])
            )
            if wrong := difference(expected, seen - of_schema, fading):
                yield f"a follower's copy is wrong: {wrong}", [copy]


def is_data(triple: str) -> bool:
    return any(word in triple for word in ("donor", "reading", "canary", "_:"))


def exports_are_exact(record: Record) -> Findings:
    tagged = {it["tag"]: it["version"] for it in record.looks if it["tag"]}
    for export in record.of("assertions"):
        version = tagged.get(export["tag"], export["version"])
        if version is not None and record.knows(version):
            gone, fading = record.erased_for(export)
            if wrong := difference(visible(record.asserted(version), None, gone), record.seen(export)[0], fading):
                yield f"an export is wrong: {wrong}", [export]


def previews_are_exact(record: Record) -> Findings:
    """A draft reads as its base with its own changes."""
    for preview in record.of("preview"):
        if preview["status"] == 200 and record.knows(preview["version"]):
            own = [it for it in record.writes.values() if it["draft"] == preview["draft"] and it["is_done"]]
            gone, fading = record.erased_for(preview)
            expected = with_inferences(visible(record.asserted(preview["version"], own), None, gone))
            if wrong := difference(expected, record.seen(preview)[0], fading):
                yield f"a draft reads wrongly: {wrong}", [preview]
        elif preview["status"] not in (None, 200, 503):
            yield f"the reading of a draft gets {preview['status']}", [preview]


def redactions_are_told(record: Record) -> Findings:
    """A tag says that it is redacted if an erasure has taken something from it, and only then."""
    for look in (it for it in record.looks if it["tag"] and not it["dataset"]):
        had = {owner(triple) for _, triple in record.asserted(look["version"])} - record.erased_in(look["version"])[0]
        gone, fading = record.erased_for(look)
        if look["is_redacted"] and not had & (gone | fading):
            yield "a tag that has lost nothing says that it is redacted", [look]
        elif not look["is_redacted"] and had & gone - record.erased_in(look["version"])[1]:
            yield "a tag does not say that it is redacted", [look]


def purged_words_are_nowhere(record: Record) -> Findings:
    """But for a word that was only deleted, and that a tagged version may have."""
    lives = {it["word"]: it["life"] for it in record.of("purging")}
    for search in (it for it in record.of("search") if it["found"]):
        begin, end = lives.get(search["word"], (0, 0))
        is_tagged = any(it["start"] < end and begin < it["end"] for it in record.of("tag"))
        if not is_tagged or search["place"] in ("a later backup", "the archive"):
            yield f"{search['place']} has {search['word']}", [search]


def trespasses_are_refused(record: Record) -> Findings:
    for event in record.of("trespass"):
        if event["is_done"] or event["batch"] in record.added:
            yield f"{event['what']} is taken", [event]


def tokens_are_kept_out(record: Record) -> Findings:
    for event in record.of("intrusion"):
        if event["status"] not in (None, 503, {"revoked": 401, "confined": 403, "hidden": 404}[event["what"]]):
            yield f"an intruder ({event['what']}) gets {event['status']}", [event]


def records_never_change(record: Record) -> Findings:
    first: dict[int, Event] = {}
    for told in record.of("record"):
        if told["status"] == 410 and not record.of("disaster"):
            yield "a version's record is gone", [told]
        elif told["status"] == 200:
            earlier = first.setdefault(told["number"], told)
            if any(earlier["body"][it] != told["body"][it] for it in ("batches", "withdrawn", "triples")):
                yield "a version's record has changed", [earlier, told]


def backups_are_whole(record: Record) -> Findings:
    """The restored version is exact, and has all that was acknowledged before the backup began."""
    for event in record.of("restored"):
        backup, shown = event["backup"], [event["backup"], event["answer"]]
        told = [{"kind": "version", "status": status, "body": body} for status, body in event["records"]]
        restored = nights.Record(record.of("release", "edit") + told, record.folder)
        if event["answer"]["version"] != event["last_seen"] + 1:
            yield "the restored version has another number than the next", shown
        done = [it for it in record.events if it.get("is_done") and it["end"] < backup["start"]]
        published = {None} | {it["draft"] for it in done if it["kind"] == "publication"}
        for write in (it for it in done if it["kind"] in ("release", "edit") and it["draft"] in published):
            if write["batch"] not in restored.added and write["batch"] not in restored.withdrawn:
                yield f"the backup lacks {write['batch']}", [write, *shown]
        for write in (it for it in done if it["kind"] == "taking-back" and it["batch"] not in restored.withdrawn):
            yield f"the backup lacks the withdrawal of {write['batch']}", [write, *shown]
        gone, fading = record.erased_for(backup)
        expected = with_inferences(visible(restored.asserted(event["answer"]["version"]), None, gone))
        if wrong := difference(expected, restored.seen(event["answer"])[0], fading):
            yield f"the restored version is wrong: {wrong}", shown


def refusals_have_a_cause(record: Record) -> Findings:
    """As in the nights. A tag may also have been deleted, and none has a version after a restore."""
    for what, events in nights.refusals_have_a_cause(record):
        event = events[0]
        if event["kind"] == "look" and event["tag"]:
            tagged = next(it for it in record.of("tag") if it["tag"] == event["tag"])
            ends = [it for it in record.of("untag") if it["tag"] == event["tag"]] if event["status"] == 404 else []
            ends += [it for it in record.of("disaster") if tagged["start"] < it["end"] and event["status"] == 410]
            if any(it["start"] < event["end"] for it in ends):
                continue
        yield what, events
    for event in (it for it in record.of("purging", "backup", "untag") if not it["is_done"]):
        yield f"a {event['kind']} is refused: {event['said'][-300:]}", [event]


CHECKS = [
    *((promise, holds) for promise, holds in nights.CHECKS if holds is not nights.refusals_have_a_cause),
    ("delayed, never wrong", refusals_have_a_cause),
    ("followed", followers_keep_in_step),
    ("exported", exports_are_exact),
    ("previewed", previews_are_exact),
    ("redacted", redactions_are_told),
    ("purged", purged_words_are_nowhere),
    ("refused", trespasses_are_refused),
    ("guarded", tokens_are_kept_out),
    ("on record", records_never_change),
    ("restored", backups_are_whole),
]


def is_of_consortium(events: list[Event]) -> bool:
    return any(it["kind"] == "record" for it in events)


def check(events: list[Event], folder: Path) -> list[general.Violation]:
    record = Record(events, folder)
    found = [general.Violation(promise, *it) for promise, holds in CHECKS for it in holds(record)]
    return found + general.check_without_contents(events)
