"""Crashes and pauses at the moments that docs/internals/testing.md names. One that is added there is tested from then on."""

import re
import signal
import threading
from contextlib import contextmanager, nullcontext
from pathlib import Path

# This one fires again in each attempt, so no run could end if all nodes were armed with it.
IN_EVERY_ATTEMPT = "worker-after-round"

# A run resumes only after a failure in its midst, and a restart at a random time may well fall between runs.
BROUGHT_ABOUT_BY = {"attempt-resuming": ",round-10=crash"}

# After a restart of all nodes, these come before there is a quorum.
IN_RECOVERY = {"recovery-fenced", "recovery-founded", "catalog-before-sync", "catalog-before-rename"}


def names():
    text = (Path(__file__).parents[2] / "docs/internals/testing.md").read_text()
    table = text.split("## Failpoints")[1].split("\n## ")[0]
    return [name for name in re.findall(r"^\|[^|]*`([a-z0-9-]+)` \|", table, re.MULTILINE) if name != IN_EVERY_ATTEMPT]


def has_struck(node, name, since):
    return f"failpoint {name}".encode() in node.log.read_bytes()[since:]


def restart_all(t, failpoints):
    for node in t.nodes:
        node.kill()
    for node in t.nodes:
        node.start(failpoints)


@contextmanager
def operator_at_hand(t, victim):
    """Voters that have lost their quorum wait for the last of them. If all others keep saying so, with a 503, they are overridden."""
    over = threading.Event()

    def watch():
        seen = 0
        while not over.wait(1):
            waits = all(t.waits_only_for(node, victim) for node in t.others(victim))
            seen = seen + 1 if waits else 0
            if seen >= 3:
                t.cluster.command(t.others(victim)[0], "admin", "recover", "--accept-data-loss")

    operator = threading.Thread(target=watch, daemon=True)
    operator.start()
    try:
        yield
    finally:
        over.set()
        operator.join()


def fault_at(name, action):
    """Arms the failpoint on every node, as nobody can tell which will pass it. The first to do so is the victim.

    The others may crash there too, and come back unarmed. If they stop there, they are woken at once.
    So only a victim that stops before there is a quorum may call for an operator: one that crashes returns, and a pause costs no vote.
    """

    def fault(t):
        t.ranked()
        marks = {node: node.log.stat().st_size for node in t.nodes}
        armed, returning = f"{name}={action}@1", t.rng.choice(t.nodes)
        restart_all(t, armed)

        def first_struck(turn):
            struck = [node for node in t.nodes if has_struck(node, name, marks[node])]
            # Some moments come only when a single node returns.
            if not struck and turn == "restart one":
                returning.kill()
                returning.start(armed + BROUGHT_ABOUT_BY.get(name, ""))
            return struck and struck[0]

        victim = t.progress.demand(f"the failpoint {name} is reached", ["wait"] * 100 + ["restart one"], first_struck)
        t.strike(f"{action} at a failpoint", victim, failpoint=name)
        victim.signal(signal.SIGSTOP if action == "stop" else signal.SIGKILL)
        over, awake = threading.Event(), [node for node in t.nodes if node is not victim]

        def keep_awake():
            while not over.wait(0.2):
                for node in list(awake):
                    node.signal(signal.SIGCONT)

        threading.Thread(target=keep_awake, daemon=True).start()
        try:
            with operator_at_hand(t, victim) if action == "stop" and name in IN_RECOVERY else nullcontext():
                t.carry_on(victim)
            # Once may not do: if it was stopped between its line in the log and its own signal, that is yet to come.
            awake.append(victim)
            victim.signal(signal.SIGCONT)
            t.progress.whole_job([victim.address])
        finally:
            over.set()
        restart_all(t, None)

    return fault


def in_every_attempt(action):
    """One node is well, but its reasoning process crashes or hangs each time. Runs must go on without it."""

    def fault(t):
        victim = t.victim()
        mark = victim.log.stat().st_size
        victim.kill()
        victim.start(f"{IN_EVERY_ATTEMPT}={action}@{t.rng.randint(1, 8)}")
        t.progress.demand("the failpoint is reached", [victim], lambda node: has_struck(node, IN_EVERY_ATTEMPT, mark))
        t.strike(f"{action} of every attempt on one node", victim)
        t.carry_on()
        victim.kill()
        victim.start()

    return fault


def in_every_attempt_everywhere(action):
    """No round can be saved anywhere. That may cost time only: batches and reads go on, and so do runs afterwards."""

    def fault(t):
        t.ranked()
        marks = {node: node.log.stat().st_size for node in t.nodes}
        restart_all(t, f"{IN_EVERY_ATTEMPT}={action}@1")
        t.strike(f"{action} of every attempt on all nodes", *t.nodes)
        version = t.progress.save(t.others())["body"]["version"]
        t.progress.answer("a run starts", t.others(), t.client.start_run, (202,))
        t.progress.demand(
            "the failpoint is reached", t.nodes, lambda node: has_struck(node, IN_EVERY_ATTEMPT, marks[node])
        )
        t.linger(20)
        t.progress.save(t.others())
        t.progress.export(t.others())
        restart_all(t, None)
        t.progress.publish(t.others(), version)

    return fault


def until_the_run_fails(t):
    """A run that gives up publishes nothing, and another follows although nobody asks again."""
    t.ranked()
    nodes, aside = t.others(), t.aside("failed-run")
    restart_all(t, f"{IN_EVERY_ATTEMPT}=crash@1")
    t.strike("crash of every attempt on all nodes", *t.nodes)
    version = t.progress.save(nodes)["body"]["version"]
    began = t.history.now()
    run = t.progress.start_run(nodes, rebuild=False)
    report = aside.finish(nodes, run)
    t.require("progress", "a hopeless run fails", report["state"] == "failed", report=report)
    patient = len(report["attempts"]) >= 10 and t.history.now() - began >= 60
    t.require("progress", "it does so only after ten attempts and a minute", patient, report=report)
    t.require("exact", "a failed run publishes nothing", t.progress.latest(nodes) < version)
    # What is due must not be forgotten with the coordinator that knew of it.
    restart_all(t, None)
    t.progress.status("a new run publishes unasked", nodes, lambda status: status["version"] >= version)
    t.progress.export(nodes)
