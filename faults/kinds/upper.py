"""Faults under the rules of upper.srl, which negate, count and compute. A version records the file, so the checker uses it too."""

import itertools
import signal
from functools import partial
from pathlib import Path

from .. import data
from . import purges
from .arranged import change, crash_of_the_coordinator, insert_beside_much_else, publish, publish_deletion

RULES = str(Path(__file__).with_suffix(".srl"))

_numbers = itertools.count()


def begin(t):
    t.begin()
    t.operate("rules", "owl-horst", RULES)
    t.progress.whole_job(t.others())
    told = t.progress.answer("the version is told", t.others(), t.client.version)
    t.require("on record", "a version records its rules", RULES in told["body"]["rules"], told=told)


def begin_with_questions(t):
    begin(t)
    t.workload.ask_why(":Unreached")


def conclude(t):
    """The checker would also pass a history in which nothing was ever absent."""

    def was_proved(_):
        return any(event["kind"] == "explain" and event["status"] == 200 for event in list(t.history.events))

    t.progress.demand("a fact that rests on an absence is proved", [None], was_proved)
    t.workload.stop()
    verify(t)
    t.conclude()


def verify(t):
    """Before the last rebuild could hide anything."""
    nodes = t.others()
    t.progress.healthy(nodes)
    t.progress.whole_job(nodes)
    told = t.progress.answer("a version is verified", nodes, lambda node: t.client.verify(node, t.progress.latest(nodes)))
    t.require("exact", "`verify` finds no problem", not told["body"]["problems"], told=told)


def negations(t):
    """What negates a fact arrives and goes again: asserted, derived, by a link between cliques, and by a shared key."""
    x = f":negated-{next(_numbers)}-"
    staying = [f"{x}a :next {x}b", f"{x}b :next {x}c", f"{x}c :next {x}d", f"{x}b :holds :sample"]
    staying += [f"{x}other rdf:type :Reached", f'{x}other :key "{x}"', f"{x}other :holds :sample"]
    insert_beside_much_else(t, data.ntriples(staying))
    for arrival in f"{x}c rdf:type :Reached", f"{x}other :next {x}b", f"{x}b owl:sameAs {x}other", f'{x}a :key "{x}"':
        for verb in "insert", "delete":
            publish_deletion(t, change(t, verb, data.ntriples([arrival])))
    verify(t)


def crashes_in_the_upper_layer(t):
    """A link before forty unreached steps is one round for the lower layer. The upper takes forty steps to retire what they
    waited for, and forty to bring the new. Its steps share a checkpoint unless they change much, hence the many lanes."""
    name, lanes = f"waiting-{next(_numbers)}", 4000
    t.ranked()
    publish(t, t.progress.save(t.others(), name, data.ntriples(data.chains(name, 0, 40, lanes)))["body"]["version"])
    links = data.ntriples(f":{name}-{lane}-before :next :{name}-{lane}-0" for lane in range(lanes))

    def run(verb, checkpoint):
        report = publish(t, change(t, verb, links))
        t.require("the test itself", "the run is no rebuild", not report["rebuild"], report=report)
        t.require("the test itself", "the crash left rounds to do", report["round"] > checkpoint, report=report)

    for verb, checkpoint in ("insert", 2), ("delete", 3), ("insert", 5), ("delete", 8):
        crash_of_the_coordinator(t, checkpoint, partial(run, verb, checkpoint))
    verify(t)


def leave_computed_traces(t):
    """Has terms computed from a name, which is then withdrawn. Returns words that only those terms have."""
    t.ranked()
    nodes, name = t.others(), f"withdrawn-holder-{next(_numbers)}-"
    publish(t, t.progress.save(nodes, name, data.ntriples([f":{name} :holds :secret"]))["body"]["version"])
    t.progress.answer("a batch is withdrawn", nodes, lambda node: t.client.withdraw(node, name), (202,))
    t.progress.whole_job(nodes)
    words = f"/{name.upper()}", f"page-of-{name}", f"LAST OF {data.EX.upper()}{name.upper()}"
    for word in words:
        holders = [node for node in t.nodes if purges.files_with(node.data, [word])]
        t.require("the test itself", "the search finds a computed term before it is purged", holders[1:], word=word)
    return words


def purge_of_computed_terms(t):
    """A node crashes in the purge's rebuild, and another is then put back to a disk from before it."""
    words, victim = leave_computed_traces(t), t.victim()
    old = t.rng.choice([node for node in t.nodes if purges.files_with(node.data, words)])
    roll_back = old.back_up()
    run = purges.start(t, t.others())
    t.progress.report("the purge rebuilds", t.others(), run, lambda report: report["round"] >= 2)
    t.strike("crash in a purge's rebuild", victim)
    victim.signal(signal.SIGKILL)
    purges.finish(t, t.others(), run, words)
    t.ranked()
    t.strike("old disk after a purge", old)
    old.kill()
    roll_back()
    t.require("the test itself", "the old disk has the terms", purges.files_with(old.data, words))
    old.start()
    purges.are_erased_when_ready(t, t.nodes, words)
