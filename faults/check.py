"""Holds a history against the promises of PROMISES.md. It knows nothing of faults: none of them excuses anything.

Each check yields `(what is wrong, the events that show it)`.
"""

import bisect
import itertools
import math
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from . import check_updates, reference

STATUSES = {
    "put": {200, 201, 400, 409},
    "batch": {200, 404},
    "withdraw": {202, 409},
    "purge": {202},
    "withdrawal": {200, 404},
    "start-run": {202},
    "run": {200},
    "cancel": {200, 409},
    "version": {200, 404},
    "export": {200, 404, 410},
    "changes": {200, 404, 410},
    "update": {200, 201, 202, 412},
    "graph": {200, 404},
    "query": {200, 404, 410},
    "status": {200},
    "explain": {200, 404, 422},
    "verify": {200},
    "access": {200, 401, 403, 404, 410},
}
ROLES = ["read", "write", "admin"]


@dataclass
class Violation:
    promise: str
    what: str
    events: list


def shown(event):
    """The version that an answer shows to have been published, if any."""
    kind, body = event["kind"], event.get("body", {})
    if event.get("status") != 200:
        # A graph that is created, or is not there, is so in some version.
        return event.get("version") if kind in ("update", "graph") else None
    if kind in ("version", "status") or kind == "run" and body["state"] == "published":
        return body["version"]
    if kind in ("query", "explain", "update", "graph"):
        return event.get("version")
    return event["pinned"] if kind in ("export", "changes") else None


def asks_for_latest(event):
    is_a_read = event["kind"] in ("version", "query", "explain", "graph")
    return is_a_read and event["pinned"] is None and shown(event) is not None


class Record:
    """A history, indexed."""

    def __init__(self, events):
        self.events = events
        self.versions = {event["body"]["version"]: event["body"] for event in self.of("version", 200)}
        self.puts, self.updates, self.deletes = defaultdict(list), defaultdict(list), defaultdict(list)
        for event in self.of("update"):
            self.updates[event["batch"]].append(event)
        for event in self.of("put"):
            self.puts[event["batch"]].append(event)
        for event in self.of("withdraw"):
            if event["status"] != 409:
                self.deletes[event["batch"]].append(event)
        # Version n can be judged only with the records of all before it.
        self.known = next(n for n in itertools.count() if n not in self.versions)
        self.held, batches = [], set()
        withdrawn = set()
        for n in range(self.known):
            withdrawn |= set(self.versions[n]["withdrawn"])
            batches = (batches | set(self.versions[n]["batches"])) - withdrawn
            self.held.append(batches)
        listed = (batch for n in range(self.known) for batch in self.versions[n]["batches"])
        self.position = {batch: position for position, batch in enumerate(listed)}

        observations = sorted((event for event in events if shown(event) is not None), key=lambda event: event["end"])
        self._ends = [event["end"] for event in observations]
        self._highest = list(itertools.accumulate(observations, lambda a, b: max(a, b, key=shown)))
        reads = sorted(filter(asks_for_latest, events), key=lambda event: event["start"])
        self._starts = [event["start"] for event in reads]
        self._lowest = list(itertools.accumulate(reversed(reads), lambda a, b: min(a, b, key=shown)))[::-1]

    def of(self, kind, *statuses):
        return [
            event for event in self.events if event["kind"] == kind and (not statuses or event["status"] in statuses)
        ]

    def floor(self, time):
        """The highest version that any client had seen before `time`, and the events that show it."""
        i = bisect.bisect_left(self._ends, time)
        return (shown(self._highest[i - 1]), [self._highest[i - 1]]) if i else (0, [])

    def ceiling(self, time):
        """The lowest version that was called the latest after `time`, and the events that show it."""
        i = bisect.bisect_right(self._starts, time)
        return (shown(self._lowest[i]), [self._lowest[i]]) if i < len(self._starts) else (math.inf, [])

    def acknowledgements(self, batch):
        return [it for it in self.sendings(batch) if it["status"] in (200, 201, 202)]

    def sendings(self, batch):
        return self.updates.get(batch) or self.puts[batch]

    def contents(self, version):
        """Those of its batches, in order. None if one is in doubt.

        A doubt is left only if the test broke off or an id was abused, and both are reported by other checks.
        """
        possible = [self.possible_contents(batch) for batch in sorted(self.held[version], key=self.position.get)]
        return [min(choices) for choices in possible] if all(len(choices) == 1 for choices in possible) else None

    def possible_contents(self, batch):
        if batch in self.updates:
            return {update["content"] for update in self.updates[batch]}
        acknowledged = {put["content"] for put in self.acknowledgements(batch)}
        return acknowledged or {put["content"] for put in self.puts[batch] if not put["flaw"] and put["status"] != 409}


def answers_are_documented(record):
    for kind, statuses in STATUSES.items():
        for event in record.of(kind):
            status = event["status"]
            if status not in statuses | {None, 503}:
                yield f"{kind} got {status}", [event]
            elif status == 503 and not event["retry_after"]:
                yield "503 without Retry-After", [event]
            elif status and status >= 400 and event["type"] != "application/problem+json":
                yield "an error that is not problem+json", [event]
    for event in record.of("run", 200):
        if event["body"]["state"] == "failed":
            yield "a run gave up", [event]


def uploads_are_idempotent(record):
    for puts in record.puts.values():
        for put in puts:
            status = put["status"]
            earlier = [
                p for p in puts if p is not put and p["start"] < put["end"] and not p["flaw"] and p["status"] != 409
            ]
            if put["flaw"] and status in (200, 201):
                yield f"a {put['flaw']} upload was acknowledged", [put]
            elif status == 400 and not put["flaw"]:
                yield "a good upload was refused", [put]
            elif (
                status == 400
                and put["flaw"] == "bad"
                and (put["body"].get("line") != put["lines"] or "column" not in put["body"])
            ):
                yield "bad input was refused without its position", [put]
            elif status == 409 and all(p["content"] == put["content"] for p in earlier):
                yield "a conflict with nothing", puts
            elif status == 200 and all(p["content"] != put["content"] for p in earlier):
                yield "a first upload was called a repeat", puts
        taken = [put for put in puts if put["status"] in (200, 201)]
        if len({put["content"] for put in taken}) > 1:
            yield "one id was acknowledged with two contents", taken
        if sum(put["status"] == 201 for put in taken) > 1:
            yield "one id was created twice", taken


def acknowledgements_stand(record):
    reads = defaultdict(list)
    for event in record.of("batch"):
        reads[event["batch"]].append(event)
    for batch in sorted(set(record.puts) | set(reads)):
        told = sorted(
            (e for e in record.puts[batch] + reads[batch] if e["status"] in (200, 201)), key=lambda e: e["end"]
        )
        if not told:
            continue
        first, version = told[0], told[0]["body"]["version"]
        sent = [put for put in record.puts[batch] if not put["flaw"] and put["start"] < first["end"]]
        if first["body"]["batch"] != batch or first["body"]["triples"] not in [put["lines"] for put in sent]:
            yield "a saved batch is not one that was sent whole", [first, *record.puts[batch]]
            continue
        for event in told:
            if event["body"] != first["body"]:
                yield "an acknowledgement changed", [first, event]
        for event in reads[batch]:
            if event["status"] == 404 and event["start"] > first["end"]:
                yield "a saved batch was forgotten", [first, event]
        yield from names_the_next_version(record, min(put["start"] for put in sent), first)
        if version < record.known and batch not in record.held[version]:
            if not any(may_have_withdrawn(record, delete, version) for delete in record.deletes[batch]):
                yield f"a saved batch is not in version {version}", [first, record.versions[version]]
        if 0 < version <= record.known and batch in record.held[version - 1]:
            yield "a batch is in a version before the one it was promised", [first]


def names_the_next_version(record, first_sent, answer):
    version = answer["body"]["version"]
    floor, before = record.floor(first_sent)
    ceiling, after = record.ceiling(answer["end"])
    if version <= floor:
        yield "the version named was published already", [*before, answer]
    if version > ceiling + 1:
        yield "the version named is not the next", [answer, *after]


def may_have_withdrawn(record, delete, version):
    if delete["status"] == 202:
        return delete["body"]["version"] <= version
    return record.floor(delete["start"])[0] < version


def withdrawals_take_effect(record):
    for batch, deletes in record.deletes.items():
        for delete in (delete for delete in deletes if delete["status"] == 202):
            yield from names_the_next_version(record, min(other["start"] for other in deletes), delete)
            if any(batch in held for held in record.held[delete["body"]["version"] :]):
                yield "a withdrawn batch is still held", [delete]
    for read in record.of("withdrawal", 200, 404):
        deletes = record.deletes[read["batch"]]
        answered = [delete for delete in deletes if delete["status"] == 202]
        if read["status"] == 404 and any(delete["end"] < read["start"] for delete in answered):
            yield "a withdrawal was forgotten", [*answered, read]
        elif read["status"] == 200 and (not deletes or any(delete["body"] != read["body"] for delete in answered)):
            yield "a withdrawal is not as it was acknowledged", [*deletes, read]
    for version, body in record.versions.items():
        for batch in body["withdrawn"]:
            if not any(may_have_withdrawn(record, delete, version) for delete in record.deletes[batch]):
                yield f"{batch} was left out unasked", [body, *record.deletes[batch]]


def purges_make_batches_final(record):
    """A withdrawal is refused if a purge lies between the batch and it, and only then. One made before still stands."""
    purges, told = record.of("purge"), record.of("withdraw", 202) + record.of("withdrawal", 200)

    def taken(batch):
        """What shows that it was withdrawn, even by a request that got no answer."""
        listed = [body for body in record.versions.values() if batch in body["withdrawn"]]
        return [it for it in told if it["batch"] == batch] + listed

    for refused in record.of("withdraw", 409):
        sent = min((put["start"] for put in record.sendings(refused["batch"])), default=math.inf)
        # A purge that got no answer may have taken effect at any later time.
        if not any(it["start"] < refused["end"] and (sent < it["end"] or it["status"] != 202) for it in purges):
            yield "a withdrawal was refused without a purge", [refused]
        if taken(refused["batch"]):
            yield "a withdrawal was both taken and refused", [refused, *taken(refused["batch"])]
    for batch, purge in itertools.product(filter(taken, record.deletes), record.of("purge", 202)):
        is_earlier = any(put["end"] < purge["start"] for put in record.acknowledgements(batch))
        if is_earlier and all(purge["end"] < delete["start"] for delete in record.deletes[batch]):
            yield "a batch from before a purge was withdrawn", [purge, *taken(batch)]


def cancellations_stand(record):
    cancels, reports = defaultdict(list), defaultdict(list)
    for event in record.of("cancel"):
        cancels[event["run"]].append(event)
    for event in record.of("run", 200) + record.of("cancel", 200):
        reports[event["run"]].append(event)
    for run, told in reports.items():
        for report in told:
            asked = [it for it in cancels[run] if it["start"] < report["end"] and it["status"] != 409]
            if report["body"]["state"] == "cancelled" and not asked:
                yield "a run was cancelled unasked", [report]
    for run, asked in cancels.items():
        answered = [cancel for cancel in asked if cancel["status"] in (200, 409)]
        if len({cancel["status"] for cancel in answered}) > 1:
            yield "a run was both cancelled and too late to cancel", answered
        for cancel, report in itertools.product(answered, reports[run]):
            due, state = "cancelled" if cancel["status"] == 200 else "published", report["body"]["state"]
            may_be_running = report is not cancel and report["start"] < cancel["end"]
            if state != due and not (state == "running" and may_be_running):
                yield f"a run is {state}, though the answer to cancelling it means that it is {due}", [cancel, report]


def records_are_kept(record):
    for event in record.of("version", 200):
        version = event["body"]["version"]
        if event["body"] != record.versions[version] or event["pinned"] not in (None, version):
            yield f"version {version} has two records", [event, record.versions[version]]
    listed = {}
    for body in record.versions.values():
        for batch in body["batches"]:
            if batch in listed:
                yield f"{batch} is first held twice", [listed[batch], body]
            if not record.possible_contents(batch):
                yield f"{batch} is listed, but was never sent whole", [body, *record.puts[batch]]
            listed[batch] = body
    highest, observations = record.floor(math.inf)
    if highest >= record.known:
        yield f"there is no record of version {record.known}", observations


def versions_only_rise(record):
    for event in record.of("version") + record.of("export") + record.of("query") + record.of("explain", 200):
        floor, before = record.floor(event["start"])
        status, pinned = event["status"], event["pinned"]
        if status == 200 and (shown(event) is None or pinned not in (None, shown(event))):
            yield "an answer does not name the version asked for", [event]
        elif status == 200 and event["kind"] == "query" and not (event["etag"] or "").startswith(f'W/"{shown(event)}-'):
            yield "the ETag names another version", [event]
        elif asks_for_latest(event) and shown(event) < floor:
            yield f"version {shown(event)} was served after version {floor}", [*before, event]
        elif status == 404 and (pinned is None or pinned <= floor):
            yield "a published version was denied", [*before, event]
        elif status == 410 and (pinned is None or pinned >= record.ceiling(event["end"])[0]):
            yield "the latest version was dropped", [event, *record.ceiling(event["end"])[1]]


def contents_are_exact(record, expected):
    """`expected` maps a list of (contents, rules, questions) to a list of {question: digest}."""
    answers = defaultdict(list)
    for event in record.of("export", 200) + record.of("query", 200):
        answers[shown(event)].append(event)
    tasks = {}
    for version in range(record.known):
        if (contents := record.contents(version)) is not None:
            questions = {"canonical"} | {event["question"] for event in answers[version]}
            tasks[version] = (contents, record.versions[version]["rules"], questions)
    for version, digests in zip(tasks, expected(list(tasks.values()))):
        if str(record.versions[version]["triples"]) != digests["canonical"].split("-")[0]:
            yield (
                f"version {version} counts its triples wrongly: expected {digests['canonical']}",
                [record.versions[version]],
            )
        for event in answers[version]:
            if event.get("digest") != digests[event["question"]]:
                yield (
                    f"version {version} is not the reference's closure: expected {digests[event['question']]}",
                    [event],
                )


def proofs_are_true(record, expected):
    """A proof is of the fact asked for, which holds, and rests on the batches it names. A fact denied does not hold."""

    def contents(batches):
        return [min(choices) for batch in sorted(batches) if (choices := record.possible_contents(batch))]

    # What must be found, or must not, in the closure of a version or in one batch.
    claims = defaultdict(list)
    for event in record.of("explain", 200):
        version, proof = event.get("version"), event["body"]
        if version not in range(record.known):
            continue
        if proof["triple"] != event["triple"]:
            yield "a proof is of another fact", [event]
        claims[version].append((("expanded", event["triple"]), event))
        for triple, batch in proof["leaves"]:
            if batch in record.held[version]:
                claims[batch].append((("asserted", triple), event))
            else:
                yield f"a proof rests on {batch!r}, which version {version} does not hold", [event]
    # A 404 names no version, so any that may have been the latest can explain it.
    denials = []
    for event in record.of("explain", 404):
        last = min(record.ceiling(event["end"])[0], record.known - 1)
        denials.append((event, range(record.floor(event["start"])[0], last + 1)))
    questions = defaultdict(set, {where: {question for question, _ in found} for where, found in claims.items()})
    for event, versions in denials:
        for version in versions:
            questions[version].add(("expanded", event["triple"]))
    tasks = [
        (contents([where]), [], asked)
        if isinstance(where, str)
        else (contents(record.held[where]), record.versions[where]["rules"], asked)
        for where, asked in questions.items()
    ]
    holds = dict(zip(questions, expected(tasks)))
    for where, found in claims.items():
        for question, event in found:
            if not holds[where][question]:
                yield f"a proof has {question[1]}, which is not in {where}", [event]
    for event, versions in denials:
        if versions and all(holds[version]["expanded", event["triple"]] for version in versions):
            yield "a fact that holds was denied", [event]


def roles_are_kept(record):
    for event in record.of("access"):
        role, status = event["role"], event["status"]
        refusal = 401 if role not in ROLES else 403 if ROLES.index(role) < ROLES.index(event["needs"]) else None
        if refusal and status not in (None, refusal):
            yield f"a request that is due {refusal} got {status}", [event]
        elif not refusal and status in (401, 403):
            yield "a request within its role was refused", [event]


def demands_are_met(record):
    unmet = [event for event in record.of("demand") if not event["met"]]
    return [Violation(event.get("promise", "progress"), f"not so: {event['what']}", [event]) for event in unmet]


def by_reference(binary, folder, processes):
    def expected(tasks):
        with ProcessPoolExecutor(processes) as pool:
            return [job.result() for job in [pool.submit(reference.expected, binary, folder, *task) for task in tasks]]

    return expected


def check_without_contents(events):
    """For a history whose versions have batches that only another checker knows."""
    record = Record(events)
    checks = [("rising", versions_only_rise(record)), ("delayed, never wrong", answers_are_documented(record))]
    return [Violation(promise, *it) for promise, found in checks for it in found] + demands_are_met(record)


def check(events, expected):
    record = Record(events)
    checks = [
        ("exact", contents_are_exact(record, expected)),
        ("saved", acknowledgements_stand(record)),
        ("saved", check_updates.updates_stand(record)),
        ("in order", check_updates.updates_are_in_order(record)),
        ("exact", check_updates.counts_are_exact(record, expected)),
        ("exact", check_updates.changes_are_exact(record, expected)),
        ("exact", check_updates.graphs_are_exact(record, expected)),
        ("rising", check_updates.graphs_only_rise(record)),
        ("kept", check_updates.changes_are_kept(record)),
        ("rising", versions_only_rise(record)),
        ("idempotent", uploads_are_idempotent(record)),
        ("withdrawn", withdrawals_take_effect(record)),
        ("erased", purges_make_batches_final(record)),
        ("cancelled", cancellations_stand(record)),
        ("on record", records_are_kept(record)),
        ("explained", proofs_are_true(record, expected)),
        ("guarded", roles_are_kept(record)),
        ("delayed, never wrong", answers_are_documented(record)),
    ]
    return [
        Violation(promise, what, shown_by) for promise, found in checks for what, shown_by in found
    ] + demands_are_met(record)
