"""Faults aimed at one moment of the job. They need a cluster with no other clients."""

import time

from .. import data
from .disks import expect_refusal


def crash_in_round_30(rebuild, returns, coordinator=False):
    def fault(t):
        victim = t.ranked()[0] if coordinator else t.victim()
        others = t.others(victim)
        name = f"deep-{len(t.history.events)}"
        t.progress.status("the earlier run ends", others, lambda status: status["run"] is None)
        version = t.progress.save(others, name, data.deep(name, lanes=2000))["body"]["version"]
        run = t.progress.start_run(others, rebuild)
        before = t.progress.report("the run reaches round 30", others, run, lambda report: report["round"] >= 30)
        t.strike("kill in round 30 of a " + ("rebuild" if rebuild else "night"), victim)
        attempts = len(before["attempts"])
        with t.timing("resume a run"):
            victim.kill()
            if returns:
                victim.start()
            t.progress.report("the run resumes", others, run, lambda report: len(report["attempts"]) > attempts)
        after = t.progress.finish(others, run)
        t.require("the test itself", "the crash fell within the run", len(after["attempts"]) > attempts, report=after)
        for ended, resumed in zip(after["attempts"][attempts - 1 :], after["attempts"][attempts:]):
            redone = max(before["round"], ended["last_round"]) - resumed["from_round"] + 1
            t.require(
                "progress", "a crash redoes at most three rounds", redone <= 3, before=before["round"], report=after
            )
        t.require("saved", "the run publishes its version", after["version"] == version, report=after)
        t.progress.export(others)
        if not returns:
            victim.start()

    return fault


def lose_disk_after_publication(t):
    """That very version must still be whole, not a later one recomputed from the batches."""
    victim = t.victim()
    version = t.progress.save(t.others())["body"]["version"]
    t.progress.publish(t.others(), version)
    t.strike("disk lost after publication", victim)
    victim.kill()
    victim.wipe()
    t.progress.answer(
        "a version survives one machine", t.others(victim), lambda node: t.client.export(node, version, "expanded")
    )
    victim.start()


def lose_disks_after_acknowledgement(t):
    """The node that took the batch goes, and with five machines another too."""
    victims = t.rng.sample(t.ranked(), 2 if len(t.nodes) >= 5 else 1)
    version = t.progress.save([victims[0].address])["body"]["version"]
    t.strike("disks lost after acknowledgement", *victims)
    for victim in victims:
        victim.kill()
    for victim in victims:
        victim.wipe()
    t.progress.publish(t.others(*victims), version)
    t.progress.export(t.others(*victims))
    for victim in victims:
        victim.start()


def one_of_three_down(t):
    """A run completes, but no batch is taken."""
    victim = t.victim()
    version = t.progress.save(t.others())["body"]["version"]
    t.strike("kill", victim)
    victim.kill()
    t.progress.publish(t.others(victim), version)
    for node in t.nodes:
        if node is not victim:
            expect_refusal(t, node)
    t.progress.export(t.others(victim))
    victim.start()


def publish_much(t):
    """A closure far larger than the buffers between a node and its client."""
    name = f"deep-{len(t.history.events)}"
    t.progress.publish(t.others(), t.progress.save(t.others(), name, data.deep(name, lanes=1500))["body"]["version"])
    t.progress.status("the earlier run ends", t.others(), lambda status: status["run"] is None)
    return t.progress.latest(t.others())


def slow_reader(t):
    """Its version is dropped while it reads, but nothing may be collected from under it."""
    # Or else it would stay for the sake of its changes, with or without a reader.
    t.operate("keep-changes", "0s")
    reader, version = t.victim(), publish_much(t)

    def supersede():
        t.strike("slow reader", reader)
        for _ in range(4):
            t.progress.finish(t.others(), t.progress.start_run(t.others(), rebuild=True))
        time.sleep(10)

    export = t.client.export(reader.address, version, "expanded", supersede)
    t.require("whole", "an export outlives its version", export["status"] == 200, export=export)


def kills_under_a_reader(t):
    """The export may be broken off; the checker sees to it that it is whole if it is not."""
    reader, *others = t.rng.sample(t.ranked(), len(t.nodes))

    def kill_others():
        t.strike("kills under a reader", *others)
        for node in others:
            node.kill()

    t.client.export(reader.address, publish_much(t), "expanded", kill_others)
    for node in others:
        node.start()


def kills_in_large_nights(t):
    """The generator's graph, with its hubs, cliques and hard nights, large enough for kills to land in every phase."""
    for night in range(6):
        text = data.generated(t.cluster.binary, t.workload.seed, night, triples=150_000)
        version = t.progress.save(t.others(), f"night-{night}", text)["body"]["version"]
        t.ranked()
        t.progress.start_run(t.others(), rebuild=night == 3)
        for victim in t.rng.sample(t.nodes, 2):
            t.linger(1.5)
            t.strike("kill", victim)
            victim.kill()
            victim.start()
        t.progress.publish(t.others(), version)
        t.progress.export(t.others())
