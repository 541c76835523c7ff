"""The checks of `check` that concern SPARQL updates, the graph store and the changes between versions."""

import itertools
from collections import defaultdict

from .reference import ChangesSince, EffectOf, NamedGraph

TAKEN = (200, 201, 202)
COUNTS = ("added", "deleted", "still_holding")


def acknowledgement(update):
    """Its answer without the counts, which only an answer that waited has."""
    return {name: value for name, value in update["body"].items() if name not in COUNTS}


def updates_stand(record):
    for batch, sent in record.updates.items():
        taken = [update for update in sent if update["status"] in TAKEN]
        refused = [update for update in sent if update["status"] == 412]
        if refused and (taken or batch in record.position):
            yield "an update was refused, and took effect", sent
        if refused and refused[0]["if_match"] is None:
            yield "an update without a condition was refused", refused
        for update in taken:
            version = update["body"]["version"]
            if update["status"] == 201 and update.get("method") not in ("PUT", "POST"):
                yield "an update that can create no graph got 201", [update]
            elif acknowledgement(update) != acknowledgement(taken[0]) or update["body"]["batch"] != batch:
                yield "an update's acknowledgement changed", taken
            elif version < record.known and batch not in record.versions[version]["batches"]:
                yield f"a saved update is not in version {version}", [update, record.versions[version]]
            elif update["status"] != 202 and update.get("version", -1) < version:
                yield "an update was answered before a version held it", [update]


def updates_are_in_order(record):
    """Versions list them by their sequence numbers, which follow real time, and none has jumped its condition."""
    listed = sorted(record.updates.keys() & record.position.keys(), key=record.position.get)
    taken = {batch: [it for it in record.updates[batch] if it["status"] in TAKEN] for batch in listed}
    answers = [taken[batch][0] for batch in listed if taken[batch]]
    for earlier, later in itertools.pairwise(answers):
        if earlier["body"]["sequence"] >= later["body"]["sequence"]:
            yield "updates took effect against their sequence numbers", [earlier, later]
    sent_last = None
    for batch in listed:
        first = min(record.updates[batch], key=lambda update: update["start"])
        if sent_last and any(answer["end"] < sent_last["start"] for answer in taken[batch]):
            yield "an update took effect after one that was sent later", [*taken[batch], sent_last]
        sent_last = max(sent_last or first, first, key=lambda update: update["start"])
        if (matched := first["if_match"]) is not None and matched < record.known:
            if record.position[batch] != sum(len(record.versions[n]["batches"]) for n in range(matched + 1)):
                yield f"an update was saved, though version {matched} lacked an earlier batch", [first]


def counts_are_exact(record, expected):
    """An answer's counts are those of the replay, and the same for each retry."""
    answers = defaultdict(list)
    for batch, sent in record.updates.items():
        counted = [update for update in sent if update["status"] in TAKEN and update["body"].keys() & COUNTS]
        if any(update["body"] != counted[0]["body"] or update["status"] == 202 for update in counted):
            yield "an update's counts changed, or came before its version", counted
        elif counted and (version := counted[0]["body"]["version"]) < record.known:
            held = sorted(record.held[version], key=record.position.get)
            if batch in held and record.contents(version) is not None:
                answers[version].append((EffectOf(held.index(batch)), counted[0]))
    tasks = [(record.contents(n), record.versions[n]["rules"], {it for it, _ in asked}) for n, asked in answers.items()]
    for asked, effects in zip(answers.values(), expected(tasks)):
        for question, update in asked:
            (added, deleted, holding), due = map(update["body"].get, COUNTS), effects[question]
            if (added, deleted) != due[:2] or holding not in range(due[2], due[3] + 1):
                yield f"an update's counts are not those of the replay: expected {due}", [update]


def changes_are_exact(record, expected):
    """The rows are those by which the reference's two closures differ, and no others."""
    answers = defaultdict(list)
    for event in record.of("changes", 200):
        since, pinned = event["since"], event["pinned"]
        if pinned < record.known and None not in (earlier := record.contents(since), record.contents(pinned)):
            question = ChangesSince(event["question"], tuple(earlier), tuple(record.versions[since]["rules"]))
            answers[pinned].append((question, event))
    tasks = [(record.contents(n), record.versions[n]["rules"], {it for it, _ in asked}) for n, asked in answers.items()]
    for asked, digests in zip(answers.values(), expected(tasks)):
        for question, event in asked:
            if event["digest"] != digests[question]:
                yield f"the changes are not those of the reference: expected {digests[question]}", [event]


def changes_are_kept(record):
    purges, excused = list(record.of("purge")), set()

    def was_made_by_a_purge(version):
        """Each purge accounts for one version at most. One that is known to have made it is used up first."""
        if version not in excused and (fitting := [it for it in purges if may_have_made(record, it, version)]):
            purges.remove(max(fitting, key=lambda purge: bool(versions_of(record, purge))))
            excused.add(version)
        return version in excused

    for event in sorted(record.of("changes", 404, 410), key=lambda event: event["since"]):
        (floor, before), (ceiling, after) = record.floor(event["start"]), record.ceiling(event["end"])
        if event["status"] == 404 and event["pinned"] <= floor:
            yield "the changes of a published version were denied", [*before, event]
        elif event["status"] == 410 and event["since"] >= ceiling - 1:
            # A purge drops that too, if its own version is the latest.
            if event["since"] >= ceiling or not was_made_by_a_purge(ceiling):
                yield "the version before the latest was dropped", [event, *after]


def versions_of(record, purge):
    """What its run was seen to publish."""
    told = [run["body"] for run in record.of("run", 200) if purge["status"] == 202 and run["run"] == purge["body"]["run"]]
    return [report["version"] for report in told if report["state"] == "published"]


def may_have_made(record, purge, version):
    published = versions_of(record, purge)
    return version in published if published else record.floor(purge["start"])[0] < version


def graphs_are_exact(record, expected):
    """`GET /store` gives what the graph asserts in the version named, and 404 exactly if that is nothing."""
    answers = defaultdict(list)
    for event in record.of("graph", 200, 404):
        if event.get("version") in range(record.known) and record.contents(event["version"]) is not None:
            answers[event["version"]].append(event)
    tasks = [(record.contents(n), [], {NamedGraph(event["graph"]) for event in asked}) for n, asked in answers.items()]
    for asked, digests in zip(answers.values(), expected(tasks)):
        for event in asked:
            due = digests[NamedGraph(event["graph"])]
            if event.get("digest") != (None if due.startswith("0-") else due):
                yield f"a graph is not what its writes leave there: expected {due}", [event]


def graphs_only_rise(record):
    for event in record.of("graph", 200, 404):
        floor, before = record.floor(event["start"])
        if event.get("version", -1) < floor:
            yield f"a graph was served without a version, or with one before {floor}", [*before, event]
