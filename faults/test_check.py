"""The checker passes a good history, and names the right promise for each way of doctoring it."""

import copy
import json
import unittest

from .check import check
from .history import digest
from .queries import QUERIES, from_results
from .reference import ChangesSince, EffectOf, NamedGraph
from .updates import NEXT, replay


def closure(*contents):
    return f"{len(contents)}-" + "+".join(contents)


def expected(tasks):
    """Here a batch's one fact is its content's name."""

    def answer(asked, contents):
        if isinstance(asked, ChangesSince):
            return f"{closure(*asked.contents)} to {closure(*contents)}"
        if isinstance(asked, EffectOf):
            return asked.position, 0, 0, 1
        if isinstance(asked, NamedGraph):
            return closure(*(content for content in contents if content == asked.name))
        return asked[1] in contents if isinstance(asked, tuple) else closure(*contents)

    return [{asked: answer(asked, contents) for asked in questions} for contents, _, questions in tasks]


def put(batch, content, status, version=None, flaw=None):
    body = {"batch": batch, "triples": 9, "version": version} if version else {"line": 9, "column": 1}
    return dict(kind="put", batch=batch, content=content, flaw=flaw, lines=9, status=status, body=body)


def version(number, batches, withdrawn, triples, pinned=None):
    body = dict(version=number, batches=batches, withdrawn=withdrawn, rules=["rdfs"], triples=triples)
    return dict(kind="version", pinned=pinned, status=200, body=body)


def update(batch, status, sequence, if_match=None):
    body = {"batch": batch, "version": 3, "sequence": sequence}
    body |= {"added": sequence - 2, "deleted": 0, "still_holding": 1} if status == 200 else {}
    return dict(kind="update", batch=batch, content=batch.upper(), if_match=if_match, status=status, body=body)


PROOF = {"triple": "B", "leaves": [["B", "b"]]}


def good_history():
    events = {
        "v0": version(0, [], [], 0),
        "put a": put("a", "A", 201, 1),
        "unanswered b": put("b", "B", None),
        "repeat b": put("b", "B", 200, 1),
        "conflict": put("a", "X", 409),
        "bad": put("c", "X", 400, flaw="bad"),
        "half": put("c", "X", None, flaw="half"),
        "still v0": version(0, [], [], 0),
        "v1": version(1, ["a", "b"], [], 2),
        "get a": dict(kind="batch", batch="a", status=200, body={"batch": "a", "triples": 9, "version": 1}),
        "export": dict(kind="export", pinned=1, question="expanded", status=200, digest=closure("A", "B")),
        "withdraw": dict(kind="withdraw", batch="a", status=202, body={"version": 2}),
        "still v1": dict(kind="query", pinned=None, question="size", status=200, version=1, digest=closure("A", "B")),
        "run": dict(kind="run", run=2, status=200, body={"state": "published", "version": 2}),
        "v2": version(2, [], ["a"], 1),
        "query": dict(kind="query", pinned=None, question="size", status=200, version=2, digest=closure("B")),
        "pinned": dict(kind="query", pinned=1, question="size", status=200, version=1, digest=closure("A", "B")),
        "dropped": dict(kind="export", pinned=0, question="expanded", status=410),
        "busy": dict(kind="version", pinned=None, status=503, retry_after="1"),
        "v1 again": version(1, ["a", "b"], [], 2, pinned=1),
        "v2 again": version(2, [], ["a"], 1),
        "proof": dict(kind="explain", pinned=None, triple="B", status=200, version=2, body=PROOF),
        "no proof": dict(kind="explain", pinned=None, triple="A", status=404),
        "stranger": dict(kind="access", role="none", needs="read", status=401),
        "reader": dict(kind="access", role="read", needs="write", status=403),
        "writer": dict(kind="access", role="write", needs="read", status=200),
        "since when": dict(kind="withdrawal", batch="a", status=200, body={"version": 2}),
        "too late": dict(kind="cancel", run=2, status=409),
        "under way": dict(kind="run", run=3, status=200, body={"state": "running"}),
        "cancel": dict(kind="cancel", run=3, status=200, body={"state": "cancelled"}),
        "stopped": dict(kind="run", run=3, status=200, body={"state": "cancelled"}),
        "purge": dict(kind="purge", status=202, body={"run": 4}),
        "final": dict(kind="withdraw", batch="b", status=409, body={"version": 3}),
        "withdraw again": dict(kind="withdraw", batch="a", status=202, body={"version": 2}),
        "update z": update("z", 202, 3, if_match=2),
        "outdated": update("x", 412, None, if_match=2),
        "update y": update("y", 200, 4) | {"version": 3},
        "repeat z": update("z", 200, 3, if_match=2) | {"version": 3},
        "v3": version(3, ["z", "y"], [], 3),
        "changes": dict(kind="changes", since=2, pinned=3, question="expanded", status=200, digest="1-B to 3-B+Z+Y"),
        "old changes": dict(kind="changes", since=0, pinned=3, question="expanded", status=410),
        "graph": dict(kind="graph", graph="Y", pinned=None, status=200, version=3, digest=closure("Y")),
        "no graph": dict(kind="graph", graph="X", pinned=None, status=404, version=3),
        "v3 again": version(3, ["z", "y"], [], 3),
        "demand": dict(kind="demand", what="it works", met=True),
    }
    for time, event in enumerate(events.values()):
        event.update(start=time, end=time + 0.5, type="application/problem+json", etag=f'W/"{event.get("version")}-0f"')
    return events


V3 = ("v3", "v3 again")
STALE = {"version": 1, "etag": 'W/"1-0f"', "digest": closure("A", "B")}

# (the promise, words of the finding, {event: changes}). A change to "body" is merged into it.
DOCTORED = [
    ("exact", "not the reference's", {"export": {"digest": closure("A")}}),
    ("exact", "not the reference's", {"query": {"digest": closure("A", "B")}}),
    ("exact", "counts its triples", {name: {"body": {"triples": 7}} for name in ("v2", "v2 again")}),
    ("saved", "not in version 1", {name: {"body": {"batches": ["a"]}} for name in ("v1", "v1 again")}),
    ("saved", "forgotten", {"get a": {"status": 404}}),
    ("saved", "changed", {"get a": {"body": {"version": 2}}}),
    ("saved", "not the next", {"repeat b": {"body": {"version": 2}}}),
    ("saved", "published already", {"repeat b": {"body": {"version": 0}}}),
    ("saved", "sent whole", {"repeat b": {"body": {"triples": 4}}}),
    ("erased", "without a purge", {"purge": {"start": 99, "end": 100}}),
    ("erased", "both taken and refused", {"withdraw again": {"status": 409}}),
    ("erased", "before a purge was withdrawn", {"final": {"status": 202}}),
    ("erased", "both taken and refused", {"withdraw": {"status": None}, "withdraw again": {"status": 409}}),
    (
        "erased",
        "before a purge was withdrawn",
        {"final": {"status": None}} | {name: {"body": {"withdrawn": ["b"]}} for name in V3},
    ),
    ("saved", "update is not in version 3", {name: {"body": {"batches": ["z"]}} for name in V3}),
    ("saved", "refused, and took effect", {name: {"body": {"batches": ["z", "y", "x"]}} for name in V3}),
    ("saved", "without a condition", {"outdated": {"if_match": None}}),
    ("saved", "update's acknowledgement changed", {"repeat z": {"body": {"sequence": 5}}}),
    ("exact", "counts are not", {"update y": {"body": {"added": 1}}}),
    ("exact", "counts are not", {"update y": {"body": {"still_holding": 2}}}),
    ("exact", "counts changed", {"update z": {"status": 200, "version": 3, "body": {"added": 5}}}),
    ("saved", "before a version held it", {"update y": {"version": 2}}),
    ("in order", "sequence numbers", {"update y": {"body": {"sequence": 2}}}),
    ("in order", "sent later", {name: {"body": {"batches": ["y", "z"]}} for name in V3}),
    ("in order", "lacked an earlier batch", {"update y": {"if_match": 2}}),
    ("exact", "changes are not", {"changes": {"digest": "1-B to 3-B+Y+Z"}}),
    ("exact", "graph is not what", {"graph": {"digest": closure("Z")}}),
    ("exact", "graph is not what", {"no graph": {"graph": "Y"}}),
    ("exact", "graph is not what", {"no graph": {"status": 200, "digest": closure()}}),
    ("rising", "graph was served", {"no graph": {"version": 2}}),
    ("saved", "create no graph", {"update y": {"status": 201}}),
    ("saved", "before a version held it", {"update y": {"status": 201, "method": "PUT", "version": 2}}),
    ("kept", "denied", {"old changes": {"status": 404}}),
    ("kept", "before the latest", {"old changes": {"since": 2}, "purge": {"start": 99, "end": 100}}),
    ("kept", "before the latest", {"old changes": {"since": 2}, "purge": {"body": {"run": 2}}}),
    ("kept", "before the latest", {"old changes": {"since": 3}}),
    ("rising", "served after", {"v3": version(2, [], ["a"], 1)}),
    ("explained", "another fact", {"proof": {"body": {"triple": "A"}}}),
    ("explained", "does not hold", {"proof": {"body": {"leaves": [["A", "a"]]}}}),
    ("explained", "not in b", {"proof": {"body": {"leaves": [["A", "b"]]}}}),
    ("explained", "not in 2", {"proof": {"triple": "A", "body": {"triple": "A"}}}),
    ("explained", "denied", {"no proof": {"triple": "B"}}),
    ("guarded", "due 401", {"stranger": {"status": 200}}),
    ("guarded", "due 403", {"reader": {"status": 200}}),
    ("guarded", "within its role", {"writer": {"status": 403}}),
    ("rising", "served after", {"proof": {"version": 1}}),
    ("rising", "served after", {"query": STALE}),
    ("rising", "does not name", {"pinned": {"pinned": 2}}),
    ("rising", "does not name", {"query": {"version": None}}),
    ("rising", "ETag", {"query": {"etag": 'W/"1-0f"'}}),
    ("rising", "denied", {"dropped": {"status": 404}}),
    ("rising", "latest version was dropped", {"dropped": {"pinned": 2}}),
    ("idempotent", "two contents", {"conflict": put("a", "X", 200, 1)}),
    ("idempotent", "created twice", {"conflict": put("a", "A", 201, 1)}),
    ("idempotent", "conflict with nothing", {"conflict": {"batch": "c"}}),
    ("idempotent", "called a repeat", {"put a": {"status": 200}}),
    ("idempotent", "half upload", {"half": put("c", "X", 201, 1, "half")}),
    ("idempotent", "position", {"bad": {"body": {"line": 1}}}),
    ("idempotent", "good upload", {"bad": {"flaw": None}}),
    ("withdrawn", "still held", {name: {"body": {"withdrawn": []}} for name in ("v2", "v2 again")}),
    ("withdrawn", "unasked", {name: {"body": {"withdrawn": ["a", "b"]}} for name in ("v2", "v2 again")}),
    ("withdrawn", "not the next", {"withdraw": {"body": {"version": 3}}}),
    ("withdrawn", "forgotten", {"since when": {"status": 404}}),
    ("withdrawn", "as it was acknowledged", {"since when": {"body": {"version": 3}}}),
    ("withdrawn", "as it was acknowledged", {"since when": {"batch": "b"}}),
    ("cancelled", "is running", {"stopped": {"body": {"state": "running"}}}),
    ("cancelled", "is running", {"cancel": {"body": {"state": "running"}}}),
    ("cancelled", "is published", {"stopped": {"body": {"state": "published", "version": 2}}}),
    ("cancelled", "is cancelled", {"cancel": {"status": 409}}),
    ("cancelled", "both", {"too late": {"run": 3}}),
    ("cancelled", "unasked", {"under way": {"body": {"state": "cancelled"}}}),
    ("on record", "two records", {"v1 again": {"body": {"rules": []}}}),
    ("on record", "never sent whole", {name: {"body": {"batches": ["c"]}} for name in ("v2", "v2 again")}),
    ("on record", "held twice", {name: {"body": {"batches": ["b"]}} for name in ("v2", "v2 again")}),
    ("on record", "no record", {"run": {"body": {"version": 4}}}),
    ("delayed, never wrong", "got 500", {"busy": {"status": 500}}),
    ("delayed, never wrong", "Retry-After", {"busy": {"retry_after": None}}),
    ("delayed, never wrong", "problem+json", {"dropped": {"type": "text/plain"}}),
    ("delayed, never wrong", "gave up", {"run": {"body": {"state": "failed"}}}),
    ("progress", "it works", {"demand": {"met": False}}),
]


def findings(changes):
    events = good_history()
    for name, change in copy.deepcopy(changes).items():
        events[name].get("body", {}).update(change.pop("body", {}))
        events[name].update(change)
    return [(violation.promise, violation.what) for violation in check(list(events.values()), expected)]


class Checker(unittest.TestCase):
    def test_a_good_history_passes(self):
        self.assertEqual(findings({}), [])

    def test_an_old_answer_to_a_request_that_began_early_passes(self):
        self.assertEqual(findings({"query": STALE | {"start": 12.2}}), [])

    def test_an_unanswered_withdrawal_may_take_effect(self):
        self.assertEqual(findings({"withdraw": {"status": None}}), [])

    def test_a_purge_may_drop_the_version_before_its_own(self):
        self.assertEqual(findings({"old changes": {"since": 2}}), [])

    def test_an_unanswered_purge_excuses_only_one_version(self):
        early = {"purge": {"status": None, "start": 0, "end": 0.5}}
        first = {"dropped": dict(kind="changes", since=1, pinned=2)}
        second = {"old changes": {"since": 2}}
        dropped = ("kept", "the version before the latest was dropped")
        self.assertNotIn(dropped, findings(early | first))
        self.assertNotIn(dropped, findings(early | second))
        self.assertIn(dropped, findings(early | first | second))

    def test_each_doctored_history_is_caught(self):
        for promise, words, changes in DOCTORED:
            with self.subTest(promise=promise, words=words):
                found = findings(changes)
                self.assertTrue(any(broken == promise and words in what for broken, what in found), found)


class Answers(unittest.TestCase):
    def test_a_digest_ignores_order_and_blank_labels_only(self):
        plain = digest(b"<a> <p> _:x .\n_:x <p> <b> .\n")
        self.assertEqual(plain, digest(b"_:y <p> <b> .\n<a> <p> _:y .\n"))
        self.assertNotEqual(plain, digest(b"<a> <p> _:x .\n_:x <p> <b> .\n_:x <p> <b> .\n"))
        self.assertNotEqual(plain, digest(b"<a> <p> _:x .\n_:x <p> <c> .\n"))

    def test_updates_are_replayed_in_order_and_graph_by_graph(self):
        link, other = f"<a> {NEXT} <b> .", "<a> <p> <b> ."
        first = [["insert", "g", link], ["insert", "g", other], ["insert", "h", other], ["insert", "i", link]]
        second = [["delete", "g", other], ["clear", "i", None], ["reverse", "g", None]]
        contents = [json.dumps(operations) for operations in (first, second)]
        self.assertEqual(replay(contents).decode(), f"{other}\n<b> {NEXT} <a> .\n")

    def test_a_join_is_evaluated_and_written_as_the_server_would(self):
        (_, kind, reached), (_, within, _) = QUERIES["places"].terms()
        triples = [["<a>", kind, reached], ["<a>", within, "<b>"], ["<b>", within, "<c>"]]
        row = {"place": {"type": "uri", "value": "a"}, "around": {"type": "uri", "value": "b"}}
        self.assertEqual(QUERIES["places"].answer(triples), from_results({"results": {"bindings": [row]}}))
