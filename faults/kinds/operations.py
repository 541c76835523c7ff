"""What operators do, and machines that never return."""

import time

from ..cluster import make_token
from .processes import storm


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


def token_expires(t):
    """It is accepted at first and then nowhere."""
    token, aside = make_token(t.cluster.binary, t.cluster.secret, "read", "20s"), t.aside("expiry")

    def ask(node):
        return aside.client.access(node, "read", token, "read", "GET", "/status", None)

    for node in t.others():
        aside.answer("a new token is accepted", [node], ask)
    rolling_restart(t)
    for node in t.others():
        aside.answer("an expired token is refused", [node], ask, (401,))


def change_rules(t):
    t.strike("change of rules")
    for rules, sets in [("rdfs", ["rdfs"]), ("owl-horst", ["rdfs", "equality", "owl-horst"])]:
        t.operate("rules", rules)
        t.carry_on()
        told = t.progress.answer("the version is told", t.others(), t.client.version)
        t.require("on record", "a version records its rules", told["body"]["rules"] == sets, told=told)
