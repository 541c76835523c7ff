"""Disks that are empty, old, full or corrupt."""

import os
import time
from contextlib import suppress

from .. import data
from ..trial import numbers


def empty_disk(t):
    victim = t.victim()
    t.strike("empty disk", victim)
    victim.kill()
    victim.wipe()
    t.linger(2)
    victim.start()
    t.carry_on()


def old_disk(t):
    victim = t.victim()
    roll_back = victim.back_up()
    t.carry_on()
    t.ranked()
    t.strike("old disk", victim)
    victim.kill()
    roll_back()
    victim.start()
    t.carry_on()


def forgetful_voter(t):
    """A bare majority publishes; one of it loses its memory, and is left with the voters that never knew.

    Together they are a majority too, and would lose a version if the forgetful one were counted.
    """
    ranked = t.ranked()
    half = min(5, len(ranked)) // 2
    knowing, victim, ignorant = ranked[:half], ranked[half], ranked[half + 1 : 2 * half + 1]
    forget = t.rng.choice([victim.back_up, lambda: victim.wipe])()
    t.strike("forgetful voter", victim)
    t.network.cut(numbers(ignorant), numbers(node for node in ranked if node not in ignorant))
    # Two machines of three take no batch, and with nothing waiting only a rebuild makes a version.
    majority = t.others(*ignorant)
    t.progress.publish(majority, t.progress.latest(majority) + 2, rebuild=len(majority) < 3)
    victim.kill()
    forget()
    with t.paused(*knowing):
        t.network.heal()
        t.network.cut(numbers(knowing), numbers(node for node in ranked if node not in knowing))
    victim.start()
    time.sleep(10)
    t.network.heal()
    t.carry_on()


def full_disk(t):
    """Full to the last byte, or only into the reserve."""
    victim = t.victim()
    leaving = t.rng.choice([0, 8 << 20])
    t.strike("full disk", victim, leaving=leaving)
    victim.fill_disk(leaving)
    t.carry_on(victim)
    victim.make_room()


def room_on_two_disks(t):
    """Too few for three copies, so nothing may be acknowledged."""
    ranked = t.ranked()
    roomy = t.rng.sample(ranked, 2)
    full = [node for node in ranked if node not in roomy]
    t.strike("full disks", *full)
    for node in full:
        node.fill_disk(8 << 20)
    time.sleep(3)
    for node in roomy:
        expect_refusal(t, node)
    for node in full:
        node.make_room()
    t.carry_on()


def expect_refusal(t, node):
    batch = f"refused-{len(t.history.events)}"
    answer = t.client.put(node.address, batch, data.deep(batch, lanes=1))
    t.require("saved", "a batch is acknowledged only with three copies", answer["status"] in (None, 503), answer=answer)


def spoil(rng, path, truncate):
    """Returns {path: its bytes now}, or nothing if the node has collected the file since it was listed."""
    where, bit = rng.random(), 1 << rng.randrange(8)
    with suppress(FileNotFoundError, IndexError), open(path, "r+b") as file:
        offset = int(where * os.fstat(file.fileno()).st_size)
        if truncate:
            file.truncate(offset)
        else:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ bit]), offset)
        return {path: file.read()}
    return {}


def spoil_files(t, truncate):
    victim = t.victim()
    t.strike("truncated files" if truncate else "flipped bits", victim)
    spoiled, rng = {}, t.side_rng()
    for path in victim.files():
        if rng.random() < 0.3:
            spoiled |= spoil(rng, path, truncate)
    if t.rng.random() < 0.5:
        # Nothing is cached after a restart.
        victim.kill()
        victim.start()
    t.repaired(spoiled)
    t.carry_on()


def flipped_bits(t):
    spoil_files(t, truncate=False)


def truncated_files(t):
    spoil_files(t, truncate=True)


def spoiled_catalog(t):
    victim = t.victim()
    t.strike("spoiled catalog file", victim)
    victim.kill()
    rng = t.side_rng()
    spoil(rng, rng.choice(sorted((victim.data / "catalog").iterdir())), truncate=rng.random() < 0.5)
    victim.start()
    t.carry_on()


def both_copies_spoiled(t):
    """A file with two copies is a segment: a batch's chunks have three."""
    t.ranked()
    t.strike("both copies of segments spoiled")
    spoiled, rng = {}, t.side_rng()
    for paths in t.cluster.copies().values():
        if len(paths) == 2:
            for path in paths:
                spoiled |= spoil(rng, path, truncate=False)
    t.repaired(spoiled)
    t.carry_on()


def two_disks_lost(t):
    """Both copies of some segments go, but one copy of every batch and a majority of the voters stay."""
    victims = t.rng.sample(t.ranked(), 2)
    t.strike("two disks lost", *victims)
    for victim in victims:
        victim.kill()
    for victim in victims:
        victim.wipe()
        victim.start()
    t.carry_on()


def vanished_disk(t):
    """The data directory goes from under a running node, which must stop, so that nobody counts on it."""
    victim = t.victim()
    process = victim.process
    t.strike("vanished disk", victim)
    with t.paused(victim):
        victim.wipe()
    t.progress.demand("a node without its disk stops", [process], lambda process: process.poll() is not None)
    t.carry_on()


def chunk_lost_and_found(t):
    """No version may be published without a saved batch. An old copy of its chunk, put on any node, ends the wait."""
    t.ranked()
    before = set(t.cluster.copies())
    version = t.progress.save(t.others())["body"]["version"]
    new = {name: paths for name, paths in t.cluster.copies().items() if name not in before and len(paths) >= 3}
    kept = {name: paths[0].read_bytes() for name, paths in new.items()}
    t.strike("all copies of a chunk lost")
    for paths in new.values():
        for path in paths:
            path.unlink()
    t.progress.start_run(t.others(), rebuild=False)
    t.progress.status("the loss is noticed", t.others(), lambda status: status["under_replicated"])
    t.linger(10)
    t.progress.export(t.others())
    finder = t.rng.choice(t.nodes)
    for name, content in kept.items():
        (finder.disk / name).write_bytes(content)
        (finder.disk / name).replace(finder.data / "files" / name)
    t.progress.publish(t.others(), version)
    t.progress.export(t.others())


def disks_replaced_in_turn(t):
    """Each as soon as the one before is ready. Copies are slow to arrive, so being ready must wait for them."""
    for _ in range(20):
        t.progress.save(t.others())
    for victim in t.ranked():
        t.strike("disk replaced in turn", victim)
        victim.kill()
        held = {path.name for path in victim.files() if path.read_bytes().startswith(b"TSCH")}
        victim.wipe()
        victim.start(failpoints="file-before-sync=sleep:700")
        t.progress.demand("the node is ready", [victim.address], t.client.ready, pause=0.02)
        copies = t.cluster.copies()
        short = sorted(name for name in held if len(copies[name]) < 3)
        t.require("saved", "a node is ready only when its batches have their copies again", not short, short=short)
    for node in t.nodes:
        node.kill()
        node.start()
        t.progress.demand("the node is ready", [node.address], t.client.ready)
    t.progress.finish(t.others(), t.progress.start_run(t.others(), rebuild=True))
