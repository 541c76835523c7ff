"""Each check of the consortium passes a sound history, and fails on one that has been doctored."""

import copy
import tempfile
import unittest
from pathlib import Path

from . import tally
from .consortium import check
from .nights.dumps import TYPE, iri, row
from .scenarios import SCENARIOS

ANN, BEN = (row(name, TYPE, "Patient") for name in ("donor1x", "donor2x"))
NOTE = row("clinic", "sent", '"1"')


def answer(*triples, graph="lab", inferred=True):
    lines = [f"{iri(graph)} {it}" for it in triples]
    lines += [f"{iri('inferred')} {it.split()[0]} {iri('is')} {iri('Person')}" for it in triples if inferred]
    return "\n".join(lines).replace(" ", "\t")


def closure(*triples):
    return "\n".join([*triples, *(it.replace("Patient", "Person") for it in triples)])


TEXTS = {
    "release": f"{ANN} {iri('lab')}\n{BEN} {iri('lab')}",
    "both": answer(ANN, BEN),
    "ann": answer(ANN),
    "asserted": answer(ANN, inferred=False),
    "drafted": answer(ANN) + "\n" + answer(NOTE, graph="notes", inferred=False),
    "copy-of-both": closure(ANN, BEN),
    "copy-of-ann": closure(ANN),
    "nothing": "",
}


def record(number, *batches):
    return {"version": number, "batches": list(batches), "withdrawn": [], "triples": number}


def history():
    """A release of two donors is tagged, and then one of them is erased. Each event has a name, and takes a second."""
    done = {"is_done": True, "said": "", "draft": None}
    read = {"status": 200, "dataset": None, "tag": None, "is_redacted": False}
    step = {"dataset": None, "idle": [], "repeated": 0}
    records = [record(0), record(1, "lab-1"), record(2, "erase-1")]
    events = {
        "release": {"kind": "release", **done, "batch": "lab-1", "graph": "registry", "content": "release"},
        "run": {"kind": "publication", **done},
        "tag": {"kind": "tag", **done, "tag": "paper"},
        "early tag": {"kind": "look", **read, "tag": "paper", "version": 1, "content": "both"},
        "early look": {"kind": "look", **read, "version": 1, "content": "both"},
        "early copy": {"kind": "copy", **step, "since": 0, "version": 1, "content": "copy-of-both"},
        "erasure": {"kind": "erasure", "is_done": True, "donor": "donor2x"},
        "look": {"kind": "look", **read, "version": 2, "content": "ann"},
        "late tag": {"kind": "look", **read, "tag": "paper", "version": 1, "content": "ann", "is_redacted": True},
        "copy": {"kind": "copy", **step, "since": 1, "version": 2, "content": "copy-of-ann"},
        "export": {"kind": "assertions", "version": 2, "tag": None, "content": "asserted"},
        "note": {"kind": "edit", **done, "batch": "note", "graph": "notes", "rows": [(True, NOTE)], "draft": "night"},
        "preview": {"kind": "preview", **read, "version": 2, "content": "drafted", "draft": "night"},
        "purge": {"kind": "purging", **done, "word": "canary1x", "life": [12, 13]},
        "search": {"kind": "search", "word": "canary1x", "place": "a disk", "found": []},
        "trespass": {"kind": "trespass", "is_done": False, "what": "a broken download", "batch": "broken"},
        "intrusion": {"kind": "intrusion", "what": "revoked", "status": 401},
        "backup": {"kind": "backup", **done},
        **{f"record {n}": {"kind": "record", "number": n, "status": 200, "body": it} for n, it in enumerate(records)},
        "record again": {"kind": "record", "number": 2, "status": 200, "body": copy.deepcopy(records[2])},
    }
    for second, event in enumerate(events.values()):
        event.update(start=second + 1, end=second + 1.5)
    told = [(200, it) for it in (*records, record(3))]
    restored = {"backup": events["backup"], "last_seen": 2, "records": told}
    events["restored"] = {"kind": "restored", **restored, "answer": {"version": 3, "content": "ann"}}
    events["restored"].update(start=99, end=99)
    return events


WITHOUT_RELEASE = [(200, record(number)) for number in range(4)]
# The promise that must be found broken, the event that is doctored, and how.
DOCTORED = [
    ("exact", "early look", {"content": "ann"}),
    ("erased", "look", {"content": "both"}),
    ("followed", "copy", {"content": "copy-of-both"}),
    ("followed", "early copy", {"content": "copy-of-ann"}),
    ("followed", "copy", {"idle": [ANN]}),
    ("followed", "copy", {"repeated": 1}),
    ("followed", "copy", {"since": 3}),
    ("exported", "export", {"content": "nothing"}),
    ("exported", "export", {"content": "ann", "version": None, "tag": "paper"}),
    ("previewed", "preview", {"content": "ann"}),
    ("previewed", "preview", {"status": 409}),
    ("redacted", "late tag", {"is_redacted": False}),
    ("redacted", "early tag", {"is_redacted": True}),
    ("purged", "search", {"found": ["files/1"]}),
    ("purged", "search", {"found": ["files/1"], "word": "donor2x"}),
    ("refused", "trespass", {"is_done": True}),
    ("refused", "trespass", {"batch": "lab-1"}),
    ("guarded", "intrusion", {"status": 200}),
    ("on record", "record again", {"body": record(2)}),
    ("on record", "record again", {"status": 410, "body": None}),
    ("restored", "restored", {"answer": {"version": 3, "content": "both"}}),
    ("restored", "restored", {"last_seen": 3}),
    ("restored", "restored", {"records": WITHOUT_RELEASE, "answer": {"version": 3, "content": "nothing"}}),
    ("delayed, never wrong", "late tag", {"status": 404}),
    ("delayed, never wrong", "late tag", {"status": 410}),
    ("delayed, never wrong", "purge", {"is_done": False}),
]


def broken(events):
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "sent").mkdir()
        for name, text in TEXTS.items():
            Path(folder, "sent", f"{name}.nt").write_text(text)
        return {it.promise for it in check.check(list(events.values()), Path(folder))}


class Checks(unittest.TestCase):
    def test_a_sound_history_passes(self):
        self.assertEqual(broken(history()), set())

    def test_each_doctored_history_fails(self):
        for promise, name, change in DOCTORED:
            with self.subTest(promise=promise, event=name, change=change):
                events = history()
                events[name].update(change)
                self.assertIn(promise, broken(events))

    def test_the_list_names_only_what_exists(self):
        listed = tally.promises()
        self.assertEqual([it.number for it in listed], [str(number + 1) for number in range(len(listed))])
        self.assertLessEqual(set(tally.scenarios(listed)), set(SCENARIOS))
        self.assertEqual({case for it in listed for case in it.cases}, set(tally.CASES))
        names = {name for name, _ in check.CHECKS} | {"progress"}
        self.assertLessEqual({name for _, breaches in tally.CASES.values() for name in breaches}, names)
