"""What holds a run up without breaking anything: slow links, a cut that heartbeats miss, and restless curators."""

import time

from .. import data
from ..network import PORT

# A job takes a second or two. Waiting for a slow link, or for TCP to give up, takes longer than this.
JOB_SECONDS_MAX = 20


def last_report(t, nodes):
    status = t.progress.status("a run has been made", nodes, lambda status: status["last_run"])
    return t.progress.finish(nodes, status["last_run"])


def slow_link(incoming, coordinator):
    def fault(t):
        victim = t.ranked()[0 if coordinator else t.rng.randrange(1, len(t.nodes))]
        others = t.others(victim)
        members = t.progress.status("the nodes are told", others)["nodes"]
        (number,) = [member["id"] for member in members if member["address"] == victim.address]
        t.strike("slow link", victim, incoming=incoming)
        t.network.throttle(victim.number, "2mbit", incoming)

        def goes_without(_):
            t.carry_on(victim)
            workers = [load["node"] for load in last_report(t, others)["load"]]
            return workers and number not in workers

        def follows(status):
            return any(member["leader"] and member["id"] != number for member in status["nodes"])

        with t.timing("do a job without a slow link"):
            t.progress.demand("a node with a slow link is left out", [None], goes_without)
        t.progress.status("a node with a slow link does not lead", others, follows)
        start = t.history.now()
        t.carry_on(victim)
        seconds = t.history.now() - start
        t.require("progress", "a slow link is worked around", seconds < JOB_SECONDS_MAX, seconds=seconds)
        t.network.heal()

        def goes_with_all(_):
            run = t.progress.answer("a run starts", others, lambda node: t.client.start_run(node, True), (202,))
            return len(t.progress.finish(others, run["body"]["run"])["load"]) == len(t.nodes)

        t.progress.demand("a node whose link has recovered is used again", [None], goes_with_all)

    return fault


def saturated_links(t):
    """Every link is equally slow and full, so there is nobody to blame."""
    t.strike("saturated links", *t.ranked())
    for node in t.nodes:
        t.network.throttle(node.number, "20mbit")
    name = f"wide-{len(t.history.events)}"
    t.progress.publish(t.others(), t.progress.save(t.others(), name, data.deep(name, lanes=5000))["body"]["version"])
    report = t.progress.finish(t.others(), t.progress.start_run(t.others(), rebuild=True))
    is_whole = len(report["attempts"]) == 1 and len(report["load"]) == len(t.nodes)
    t.require("progress", "no node is left out for a busy link", is_whole, report=report)
    t.network.heal()


def dataflow_cut(t):
    """In the middle of a run two workers lose the dataflow's port, and no other."""
    a, b = t.rng.sample(t.ranked(), 2)
    name = f"deep-{len(t.history.events)}"
    t.progress.status("the earlier run ends", t.others(), lambda status: status["run"] is None)
    t.progress.save(t.others(), name, data.deep(name, lanes=2000))
    run = t.progress.start_run(t.others(), rebuild=True)
    t.progress.report("the run reaches round 3", t.others(), run, lambda report: report["round"] >= 3)
    t.strike("dataflow cut", a, b)
    start = t.history.now()
    with t.timing("get around a cut of the dataflow"):
        t.network.drop([a.number], [b.number], f"tcp dport {PORT + 2}")
        t.network.drop([b.number], [a.number], f"tcp dport {PORT + 2}")
        after = t.progress.report("the run goes on", t.others(), run, lambda report: len(report["attempts"]) > 1)
    t.require("the test itself", "the cut fell within the run", len(after["attempts"]) > 1, report=after)
    t.progress.finish(t.others(), run)
    seconds = t.history.now() - start
    t.require("progress", "a cut of the dataflow is worked around", seconds < JOB_SECONDS_MAX, seconds=seconds)
    t.progress.export(t.others())
    t.network.heal()


def wrong_mtu(t):
    """The leader receives no large packet from the other nodes, but can still call them."""
    victim = t.ranked()[0]
    others, name = t.others(victim), f"wide-{len(t.history.events)}"
    t.progress.status("the earlier run ends", others, lambda status: status["run"] is None)
    t.progress.save(others, name, data.deep(name, lanes=500))
    t.strike("wrong MTU", victim)
    large = f"tcp dport {PORT + 1}-{PORT + 9} meta length > 1400"
    t.network.drop([node.number for node in t.nodes], [victim.number], large)
    with t.timing("get around a link that loses large packets"):
        t.progress.finish(others, t.progress.start_run(others, rebuild=True))
    t.network.heal()
    t.progress.export(others)


def wrong_mtu_amid_cancellations(t):
    """A follower receives no large packet, and a client cancels each run whose attempt hangs for 8 s."""
    victim, name = t.ranked()[-1], f"wide-{len(t.history.events)}"
    others = t.others(victim)
    t.progress.status("the earlier run ends", others, lambda status: status["run"] is None)
    version = t.progress.save(others, name, data.deep(name, lanes=500))["body"]["version"]
    t.strike("wrong MTU amid cancellations", victim)
    large = f"tcp dport {PORT + 1}-{PORT + 9} meta length > 1400"
    t.network.drop([node.number for node in t.nodes], [victim.number], large)

    def hangs(report):
        begun_ms = max((attempt["started_after_ms"] for attempt in report["attempts"]), default=0)
        return report["seconds"] - begun_ms / 1000 > 8

    for _ in range(5):
        run = t.progress.start_run(others, rebuild=False)
        report = t.progress.report("the run ends or hangs", others, run, hangs)
        if report["state"] != "running":
            break
        t.progress.answer("the run is cancelled", others, lambda node: t.client.cancel(node, run))
    t.progress.finish(others, run)
    t.require("progress", "five runs get around a wrong MTU", t.progress.latest(others) >= version)
    t.network.heal()
    t.progress.export(others)


def wrong_mtu_amid_quick_cancellations(t):
    """A follower receives no large packet, and a client cancels each run after a second."""
    victim, name = t.ranked()[-1], f"wide-{len(t.history.events)}"
    others = t.others(victim)
    t.progress.status("the earlier run ends", others, lambda status: status["run"] is None)
    t.progress.save(others, name, data.deep(name, lanes=500))
    t.strike("wrong MTU amid quick cancellations", victim)
    large = f"tcp dport {PORT + 1}-{PORT + 9} meta length > 1400"
    t.network.drop([node.number for node in t.nodes], [victim.number], large)
    for _ in range(60):
        run = t.progress.start_run(others, rebuild=False)
        time.sleep(0.8)
        report = t.progress.report("the run is reported", others, run, lambda _: True)
        if is_found := any("cannot reach" in (it.get("ended_by") or "") for it in report["attempts"]):
            break
        t.progress.answer("the run is cancelled", others, lambda node: t.client.cancel(node, run))
    t.require("progress", "runs that are cancelled within a second find a wrong MTU", is_found)
    t.progress.finish(others, run)
    t.network.heal()
    t.progress.export(others)


def wrong_mtu_of_dataflow(t):
    """One node's workers receive no large packet. Connections open, and all other ports work."""
    victim, name = t.ranked()[-1], f"wide-{len(t.history.events)}"
    others = t.others(victim)
    t.progress.status("the earlier run ends", others, lambda status: status["run"] is None)
    t.progress.save(others, name, data.deep(name, lanes=500))
    t.strike("wrong MTU of the dataflow", victim)
    for port in ("sport", "dport"):
        large = f"tcp {port} {PORT + 2} meta length > 1400"
        t.network.drop([node.number for node in t.nodes], [victim.number], large)
    with t.timing("get around a dataflow that loses large packets"):
        t.progress.finish(others, t.progress.start_run(others, rebuild=True))
    t.network.heal()
    t.progress.export(others)


def barred_voters(t):
    """The two nodes without a vote cannot call the leader, nor the last two of the other voters. Another must come to lead."""
    ranked = t.ranked()
    ids = {node["address"]: node["id"] for node in t.progress.status("the members are told", t.others())["nodes"]}
    barred = [ranked[0], *sorted(ranked[1:5], key=lambda node: ids[node.address])[-2:]]
    t.strike("barred voters", *barred)
    t.network.drop([node.number for node in ranked[5:]], [node.number for node in barred], f"tcp dport {PORT + 1}")
    unbarred = t.others(*barred)

    def is_settled(status):
        leaders = [node["address"] for node in status["nodes"] if node["leader"]]
        return set(leaders) & set(unbarred) and all(node["live"] for node in status["nodes"])

    t.progress.status("a voter that all can call leads", t.others(*ranked[5:]), is_settled)
    t.network.heal()


def hail_of_withdrawals(t):
    """They come faster than a rebuild, and a version must be published before they run out."""
    nodes, name = t.others(), f"hail-{len(t.history.events)}"
    t.progress.save(nodes, name, data.deep(name, lanes=500))
    batches = [f"{name}-{number}" for number in range(200)]
    for batch in batches:
        version = t.progress.save(nodes, batch, f"<x:{batch}> <x:p> <x:o> .\n".encode())["body"]["version"]
    t.strike("hail of withdrawals")
    t.progress.start_run(nodes, rebuild=True)
    while batches and t.progress.latest(nodes) < version:
        batch = batches.pop()
        t.progress.answer("a batch is withdrawn", nodes, lambda node: t.client.withdraw(node, batch), (202,))
        time.sleep(0.05)
    t.require("progress", "withdrawals do not keep a version from being published", batches)
    t.progress.export(nodes)
    t.carry_on()
