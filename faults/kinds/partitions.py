"""A network that is cut, lossy or slow."""

import time

from ..network import PORT
from ..trial import numbers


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


def left_behind(coordinator):
    """A node is cut off, the others publish a version, and then that node is asked. It must not tell what it last knew."""

    def fault(t):
        ranked = t.ranked()
        victim = ranked[0] if coordinator else t.rng.choice(ranked[1:])
        others = t.others(victim)
        t.strike("partition", victim)
        t.network.cut([victim.number], numbers(node for node in ranked if node is not victim))
        saved = t.progress.save(others)["body"]
        t.progress.publish(others, saved["version"])
        t.client.version(victim.address)
        t.client.batch(victim.address, saved["batch"])
        t.client.query(victim.address, "reached")
        t.network.heal()

    return fault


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
