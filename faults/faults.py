"""The faults. Each strikes, demands whatever the documents promise while it lasts, and undoes itself.

Those that destroy data or demand progress begin from a healthy cluster (`ranked` and `victim` wait for one), so that no
schedule asks for more than is promised.
"""

import os
import signal
import time
from contextlib import suppress

from . import data
from .network import PORT
from .trial import numbers

STUTTER = 0.5

# Processes


def kill(t):
    victim = t.victim()
    t.strike("kill", victim)
    with t.timing("do the whole job after a kill"):
        victim.kill()
        t.notice(victim)
        t.carry_on(victim)
    victim.start()


def pause(t):
    victim = t.victim()
    t.strike("pause", victim)
    victim.signal(signal.SIGSTOP)
    t.notice(victim)
    t.carry_on(victim)
    t.linger(4)
    victim.signal(signal.SIGCONT)


def long_pause(t):
    """So long that the cluster gives the node up and makes its copies anew."""
    victim = t.victim()
    t.strike("long pause", victim)
    victim.signal(signal.SIGSTOP)
    t.progress.healthy(t.others(victim))
    t.carry_on(victim)
    victim.signal(signal.SIGCONT)
    t.progress.whole_job([victim.address])


def kill_part(t):
    """What the kernel does when memory runs out: one process dies, be it the node or its attempt, and the other lives on."""
    victim = t.victim()
    t.progress.demand("the node is in a run", [victim], lambda node: node.children(), pause=0.005)
    t.strike("kill of one process", victim)
    for pid in t.rng.choice([victim.children(), [victim.process.pid]]):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    t.carry_on()


def storm(t):
    """Kills and short pauses on top of each other, so that they land in recovery itself."""
    t.ranked()
    for _ in range(8):
        victim = t.rng.choice(t.nodes)
        if t.rng.random() < 0.6:
            t.strike("kill", victim)
            victim.kill()
            t.linger(1)
            victim.start()
        else:
            t.strike("pause", victim)
            victim.signal(signal.SIGSTOP)
            t.linger(3)
            victim.signal(signal.SIGCONT)
        t.linger(1.5)


def slow_node(t):
    """Runs for a hundredth of the time, but often enough to answer a heartbeat."""
    victim = t.victim()
    t.strike("slow node", victim)
    with victim.crawling(STUTTER):
        with t.timing("do the whole job beside a slow node"):
            t.carry_on(victim)
        # The first job gave the cluster time to notice. The next has forty rounds, and must not wait out a stutter in each.
        start = t.history.now()
        t.carry_on(victim)
        seconds = t.history.now() - start
        t.require("progress", "a very slow node is worked around", seconds < 40 * STUTTER, seconds=seconds)


def clock_jump(t):
    victims = t.ranked()[: t.rng.randint(1, 3)]
    t.strike("clock jump", *victims)
    for victim in victims:
        victim.set_clock(t.rng.choice([-1, 1]) * t.rng.choice([30, 3600, 40 * 86400]))
    time.sleep(2)
    t.carry_on()
    for victim in victims:
        victim.set_clock(0)


def stop_all(t, missing=0, old=0):
    """Every node dies at once. Perhaps one voter stays away, and another comes back with an old disk."""
    voters = t.rng.sample(t.ranked()[:5], missing + old)
    away, roll_backs = voters[:missing], [node.back_up() for node in voters[missing:]]
    t.carry_on()
    t.ranked()
    t.strike("whole cluster" + ", one missing" * missing + ", one old disk" * old, *voters)
    for node in t.nodes:
        node.signal(signal.SIGSTOP)
    for node in t.nodes:
        node.kill()
    for roll_back in roll_backs:
        roll_back()
    for node in t.rng.sample(t.nodes, len(t.nodes)):
        if node not in away:
            node.start()
            t.linger(0.5)
    t.carry_on(*away)
    for node in away:
        node.start()


def stop_all_one_missing(t):
    stop_all(t, missing=1)


def stop_all_one_old(t):
    stop_all(t, old=1)


# The network


def partition(t):
    ranked = t.ranked()
    first = t.rng.randrange(2)
    minority = ranked[first : first + t.rng.randint(1, (min(5, len(ranked)) - 1) // 2)]
    t.strike("partition", *minority)
    t.network.cut(numbers(minority), numbers(node for node in ranked if node not in minority))
    t.notice(minority[0])
    # Two machines may hold both copies of a segment, and then the majority has to recompute it.
    t.carry_on(*minority)
    t.linger(2)
    t.network.heal()


def no_majority(t):
    ranked = t.ranked()
    t.strike("partition without a majority", *ranked)
    thirds = [numbers(ranked[i::3]) for i in range(3)]
    for i, third in enumerate(thirds):
        t.network.cut(third, thirds[i - 1])
    time.sleep(4)
    t.linger(8)
    t.network.heal()


def one_way(t):
    """Either all packets in one direction, or only the connections opened in that direction."""
    victim = t.victim()
    sides = t.rng.sample([[victim.number], numbers(node for node in t.nodes if node is not victim)], 2)
    which = t.rng.choice(["", f"tcp dport {PORT}-{PORT + 9}"])
    t.strike("one-way partition", victim, senders=sides[0], which=which)
    t.network.drop(*sides, which)
    t.carry_on(victim)
    t.network.heal()


def two_workers_apart(t):
    a, b = t.rng.sample(t.ranked()[1:], 2)
    t.strike("two workers apart", a, b)
    t.network.cut([a.number], [b.number])
    t.carry_on(a, b)
    t.network.heal()


def loss(t):
    percent = t.rng.choice([1, 3, 5])
    t.strike("loss", *t.ranked(), percent=percent)
    t.network.drop(numbers(t.nodes), numbers(t.nodes), f"numgen random mod 100 lt {percent}")
    t.carry_on()
    t.network.heal()


def delay(t):
    victim = t.victim()
    t.strike("delay", victim)
    t.network.throttle(victim.number, "2mbit")
    t.carry_on(victim)
    t.network.heal()


def flapping(t):
    """Partitions of any shape in quick succession, with kills among them."""
    t.ranked()
    for _ in range(6):
        shuffled = t.rng.sample(t.nodes, len(t.nodes))
        size = t.rng.randint(1, len(shuffled) // 2)
        side, other = shuffled[:size], shuffled[size + t.rng.randrange(2) :]
        t.strike("brief partition", *side)
        t.rng.choice([t.network.cut, t.network.drop])(numbers(side), numbers(other))
        t.linger(5)
        if t.rng.random() < 0.4:
            t.strike("kill", shuffled[-1])
            shuffled[-1].kill()
            shuffled[-1].start()
        t.network.heal()
        t.linger(1)


# Disks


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
    t.progress.publish(t.others(*ignorant), t.progress.latest(t.others(*ignorant)) + 2)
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


# Membership


def join(t):
    t.ranked()
    node = t.cluster.add()
    t.strike("join", node)
    t.workload.watch(node.address)
    t.progress.whole_job([node.address])
    t.progress.demand("a new node takes its share", [node], lambda node: node.files())


def drain_and_remove(t):
    join(t)
    victim = t.victim()
    t.strike("drain and remove", victim)
    t.operate("remove", victim.address, without=victim)
    t.cluster.discard(victim)
    t.carry_on()


def gone_for_good(t):
    join(t)
    victim = t.victim()
    t.strike("machine gone", victim)
    with t.timing("regain full copies and voters"):
        t.cluster.discard(victim)
        t.notice(victim)
        t.progress.healthy(t.others())
    t.carry_on()
    t.operate("remove", victim.address, without=victim)


def drain_amid_kills(t):
    victim = t.victim()
    t.strike("drain", victim)
    t.operate("drain", victim.address)
    storm(t)
    t.carry_on()
    t.operate("drain", victim.address, "--cancel")


def return_after_removal(t):
    """A machine that was given up and forgotten starts again with its disk. It may rejoin or not, but must not mislead."""
    join(t)
    victim = t.victim()
    t.strike("return after removal", victim)
    victim.kill()
    t.operate("remove", victim.address, without=victim)
    t.carry_on(victim)
    victim.start()
    time.sleep(4)
    t.carry_on(victim)
    t.cluster.discard(victim)


def rolling_restart(t):
    t.strike("rolling restart", *t.ranked())
    for node in t.nodes:
        process = node.terminate()
        t.progress.demand("a node stops on SIGTERM", [process], lambda process: process.poll() is not None)
        node.start()
        t.progress.demand("the node is ready", [node.address], t.client.ready)


def change_rules(t):
    t.strike("change of rules")
    for rules in ("rdfs", "owl-horst"):
        t.operate("rules", rules)
        t.carry_on()
        told = t.progress.answer("the version is told", t.others(), t.client.version)
        t.require("on record", "a version records its rules", rules in told["body"]["rules"] and len(told["body"]["rules"]) == (1 if rules == "rdfs" else 3))
