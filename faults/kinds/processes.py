"""Nodes that die, pause, crawl or lose track of time."""

import os
import signal
import time
from contextlib import suppress

STUTTER = 0.5


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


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

    def is_in_a_run(node):
        return node.reasoners() and (told := t.client.status(node.address))["status"] == 200 and told["body"].get("run")

    t.progress.demand("the node is in a run", [victim], is_in_a_run, pause=0.005)
    t.strike("kill of one process", victim)
    send(t.rng.choice([victim.reasoners(), [victim.process.pid]]), signal.SIGKILL)
    t.carry_on()


def depose(pause):
    """The coordinator goes while an attempt is open, which chance seldom arranges. If paused, it wakes superseded."""

    def fault(t):
        victim = t.ranked()[0]
        others = t.others(victim)

        def holds_an_attempt_open(node):
            # No attempt gets to its end while one of its reasoning processes is stopped.
            if not (reasoners := victim.reasoners()):
                return False
            send(reasoners, signal.SIGSTOP)
            started = t.client.start_run(node)
            told = started["status"] == 202 and t.client.run(node, started["body"]["run"])
            attempts = told["body"]["attempts"] if told and told["status"] == 200 else []
            if attempts and not attempts[-1].get("ended_by") and victim.reasoners() == reasoners:
                return True
            send(reasoners, signal.SIGCONT)

        t.progress.demand("an attempt is held open", others, holds_an_attempt_open, pause=0.005)
        t.strike(("pause" if pause else "kill") + " of the coordinator in an attempt", victim)
        if pause:
            with t.paused(victim):
                t.carry_on(victim)
        else:
            victim.kill()
            t.carry_on(victim)
            victim.start()

    return fault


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
    for node in away:
        t.go_on_without(node)
    t.carry_on(*away)
    for node in away:
        node.start()


def stop_all_one_missing(t):
    stop_all(t, missing=1)


def stop_all_one_old(t):
    stop_all(t, old=1)
