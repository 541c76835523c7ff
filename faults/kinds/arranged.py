"""Scenes that are played step by step, with no other clients, so that a certain kind of bug cannot go unseen.

Random load finds what nobody thought of, but reaches any one moment only by chance. Each of these reaches its moment always.
They only act and record: whether the answers are right is for the checker to say.
"""

import itertools
from collections import Counter

from .. import data, updates
from ..trial import numbers
from ..workload import FORMS
from . import purges
from .failpoints import has_struck, restart_all

GRAPH = updates.GRAPHS[0]

_numbers = itertools.count()


def change(t, verb, text):
    """Saves an update that inserts or deletes these N-Triples, and starts no run. Returns its version."""
    batch, operations = f"change-{next(_numbers)}", [[verb, GRAPH, line] for line in text.decode().splitlines()]
    return t.progress.answer(
        "an update is taken", t.others(), lambda node: t.client.update(node, batch, operations, False, None), (202,)
    )["body"]["version"]


def read_whole(t, version):
    """Exports it, and its changes, in both forms."""
    for form in FORMS:
        t.progress.answer("a version is exported", t.others(), lambda node: t.client.export(node, version, form))
        t.progress.answer(
            "its changes are told", t.others(), lambda node: t.client.changes(node, version - 1, version, form)
        )


def publish(t, version):
    """By a run of its own. Returns the run's report."""
    report = t.progress.finish(t.others(), t.progress.start_run(t.others(), rebuild=False))
    t.require("saved", "the run publishes its version", report["version"] == version, report=report)
    read_whole(t, version)
    return report


def publish_deletion(t, version):
    """A rebuild would be right whatever is wrong with deletion."""
    report = publish(t, version)
    t.require("the test itself", "a small deletion is no rebuild", not report["rebuild"], report=report)


def wide_rounds(t):
    """In each of forty rounds every process has candidates for every other, and none can be derived in a second way."""
    t.ranked()
    name = f"wide-{next(_numbers)}"
    publish(t, t.progress.save(t.others(), name, data.deep(name, lanes=500))["body"]["version"])


def crash_of_the_coordinator(t, checkpoint, then):
    """Calls `then`, whose run loses its coordinator just after that has recorded its nth checkpoint.

    All nodes are armed, as any may be elected. So a successor that gets as far crashes too, and comes back unarmed.
    """
    t.ranked()
    name, marks = "checkpoint-after-commit", {node: node.log.stat().st_size for node in t.nodes}
    restart_all(t, f"{name}=crash@{checkpoint}")
    t.ranked()
    t.strike(f"crash of the coordinator after checkpoint {checkpoint}", *t.nodes)
    then()
    struck = any(has_struck(node, name, marks[node]) for node in t.nodes)
    t.require("the test itself", "the crash fell within the run", struck)
    restart_all(t, None)


def unfinished_attempt(t):
    """A crash redoes at most three rounds, so the first checkpoint of forty rounds is far from the closure."""
    crash_of_the_coordinator(t, 1, lambda: publish(t, t.progress.save(t.others())["body"]["version"]))


def attempt_that_has_only_loaded(t):
    """The batch is no small change, so the first checkpoint is that of its loading, with every segment in a file."""
    name = f"loaded-{next(_numbers)}"
    text = data.deep(name, lanes=30)
    crash_of_the_coordinator(t, 1, lambda: publish(t, t.progress.save(t.others(), name, text)["body"]["version"]))


def batch_in_the_midst(t):
    """A batch is acknowledged for the version of an attempt that is under way, and that attempt publishes."""
    t.ranked()
    restart_all(t, "checkpoint-before-commit=sleep:100")
    t.ranked()
    nodes = t.others()

    def joins_an_attempt(_):
        t.progress.save(nodes)
        run = t.progress.start_run(nodes, rebuild=False)
        before = t.progress.report("the run is under way", nodes, run, lambda report: report["round"] >= 1)
        promised = t.progress.save(nodes)["body"]["version"]
        after = t.progress.finish(nodes, run)
        read_whole(t, after["version"])
        return promised == after["version"] and len(before["attempts"]) == len(after["attempts"])

    t.progress.demand("a batch is saved in the midst of an attempt", [None], joins_an_attempt)
    restart_all(t, None)


def opposite_batches(t):
    """One run takes two batches, of which the second undoes the first: once an insertion, and once a deletion."""
    t.ranked()
    triples = data.ntriples([f":undone-{next(_numbers)} rdf:type :Reached"])
    for verbs in ("insert", "delete"), ("insert",), ("delete", "insert"):
        publish(t, max(change(t, verb, triples) for verb in verbs))


def insert_beside_much_else(t, text):
    """With so much else in the closure, deleting some of `text` is far cheaper than a rebuild."""
    t.ranked()
    name = f"bystander-{next(_numbers)}"
    t.progress.save(t.others(), name, data.deep(name, lanes=500))
    publish(t, change(t, "insert", text))


def last_reasons(t):
    """Each deletion takes the only reason for some facts: by a hierarchy, a chain, a link or a key of a clique."""
    x = f":reasons-{next(_numbers)}-"
    staying = [f"{x}b :holds :sample", f"{x}a owl:sameAs {x}b", f"{x}c owl:sameAs {x}d", f'{x}e :key "{x}"']
    staying += [f"{x}e :holds :consent", f"{x}Small rdfs:subClassOf {x}Middle", f"{x}thing rdf:type {x}Small"]
    staying += [f"{x}room :within {x}house", f"{x}town :within {x}land", f"{x}first :next {x}second"]
    reasons = [f"{x}first rdf:type :Reached", f"{x}Middle rdfs:subClassOf {x}Large", f"{x}house :within {x}town"]
    reasons += [f"{x}b owl:sameAs {x}c", f'{x}f :key "{x}"']
    insert_beside_much_else(t, data.ntriples(staying + reasons))
    for reason in reasons:
        publish_deletion(t, change(t, "delete", data.ntriples([reason])))


def crash_amid_suspects(t):
    """A deletion spreads along forty links, and is resumed from its third checkpoint, when it is far from their end."""
    name = f"doomed-{next(_numbers)}"
    insert_beside_much_else(t, data.deep(name, lanes=4))
    starts = data.ntriples(data.starts(name, lanes=4))
    crash_of_the_coordinator(t, 3, lambda: publish_deletion(t, change(t, "delete", starts)))


def copies_when_acknowledged(t):
    """Nothing scrubs, so a copy that was never made is not made good before the disks are looked at."""
    for node in t.nodes:
        node.kill()
        node.start(TESSERA_SCRUB_EVERY="1000h")
    t.ranked()
    name = f"acknowledged-{next(_numbers)}"
    t.progress.save(t.others(), name, data.deep(name, lanes=1))
    holders = sum(bool(purges.files_with(node.data / "files", [name])) for node in t.nodes)
    t.require("saved", "an acknowledged batch is on three disks", holders >= 3, holders=holders)
    restart_all(t, None)


def disk_from_before_a_purge(t):
    """Of three nodes each holds every batch, so the old disk has the terms for certain."""
    words, old = purges.leave_traces(t), t.rng.choice(t.nodes)
    roll_back = old.back_up()
    purges.finish(t, t.others(), purges.start(t, t.others()), words)
    t.strike("old disk after a purge", old)
    old.kill()
    roll_back()
    t.require("the test itself", "the old disk has the terms", purges.files_with(old.data, words))
    t.notice(old)
    old.start()
    purges.are_erased_when_ready(t, [old], words)


def cut_off_both_holders(t):
    """Publishes a version, and cuts off two nodes that hold both copies of one of its segments. Returns the version and the nodes."""
    t.ranked()
    version = t.progress.save(t.others())["body"]["version"]
    publish(t, version)

    def commonest_pair(_):
        disks = [{path.parents[1] for path in paths} for paths in t.cluster.copies().values()]
        holders = [[node for node in t.nodes if node.data in with_it] for with_it in disks]
        return Counter(tuple(nodes) for nodes in holders if len(nodes) == 2).most_common(1)

    ((away, _),) = t.progress.demand("a segment has two copies", [None], commonest_pair)
    t.strike("partition", *away)
    t.network.cut(numbers(away), numbers(node for node in t.nodes if node not in away))
    return version, away


def both_holders_given_up(t):
    """They count as gone, and the others recompute the closure unasked. The version that they held is still kept."""
    stranded, away = cut_off_both_holders(t)
    others = t.others(*away)
    t.progress.status("both are gone", others, lambda status: sum(node["gone"] for node in status["nodes"]) == 2)
    t.progress.demand("the closure is recomputed", [None], lambda _: t.progress.latest(others) > stranded)
    t.network.heal()
    t.ranked()
    t.progress.answer("the version is exported", t.others(), lambda node: t.client.export(node, stranded, "canonical"))
    read_whole(t, stranded + 1)


def both_holders_away(t):
    """The job goes on without them, and the changes can be read once they are back."""
    _, away = cut_off_both_holders(t)
    others = t.others(*away)
    t.notice(away[0])
    t.carry_on(*away)
    version = t.progress.latest(others)
    t.client.changes(others[0], version - 1, version, "canonical")
    t.progress.latest(others)
    t.network.heal()
    t.ranked()
    read_whole(t, version)
