"""The catalog rots, is lost altogether, or goes back in time."""

import os
import shutil
import signal
import time

from .. import data
from ..check import Record
from . import backups
from .disks import spoil


def kill_all(t):
    for node in t.nodes:
        node.signal(signal.SIGSTOP)
    for node in t.nodes:
        node.kill()


def rot_in_every_catalog(t):
    """Only a restart reads these files, and then one damaged log is the most that is allowed for."""
    t.ranked()
    t.strike("rot in every catalog", *t.nodes)
    rng = t.side_rng()
    for node in t.nodes:

        def repairs():
            return t.client.metric(node.address, "catalog_repairs_total") or 0

        def found(_):
            """Sealing writes the history file anew, and the rot goes with the old one. The new one then rots too."""
            nonlocal spoilt
            if repairs() > before:
                return True
            if not os.path.samestat(os.fstat(spoilt.fileno()), history.stat()):
                spoilt.close()
                spoilt = history.open("rb")
                spoil(rng, history, truncate=False)
            return False

        # One at a time, and the history file last: a log may be rewritten in the ordinary course of things.
        history = node.data / "history"
        # While it is open, no new file gets its inode.
        spoilt = history.open("rb")
        for path in [*sorted((node.data / "catalog").iterdir()), history]:
            before = repairs()
            spoil(rng, path, truncate=rng.random() < 0.3)
        t.progress.demand("the rot is found", [node.address], found)
        spoilt.close()
    # Longer than the pause between two scrubs.
    time.sleep(11)
    kill_all(t)
    for node in t.nodes:
        node.start()
    t.carry_on()


def copies_without_catalog(t, nodes):
    with t.paused(*t.nodes):
        time.sleep(0.1)
        no_catalog = shutil.ignore_patterns("catalog")
        return [shutil.copytree(node.data, node.disk.with_suffix(".left"), ignore=no_catalog) for node in nodes]


def salvage_without_catalog(t, folder):
    """From the disks as they are at one instant under load, less two of them and less every catalog."""
    t.carry_on()
    kept = t.rng.sample(t.ranked(), len(t.nodes) - 2)
    t.strike("loss of every catalog and two disks", *t.nodes)
    began = t.history.now()
    copies = copies_without_catalog(t, kept)
    done = t.cluster.command(t.others()[0], "salvage", *copies, "--accept-old-disks", "--to", folder)
    t.require("saved", "the batches can be salvaged", done)
    # So that there are versions and batches of which those disks know nothing.
    t.carry_on()
    t.carry_on()
    return began


def salvage_from_damaged_records(t, folder):
    """A salvage that may lack a record must fail. With another disk that has it, it must be whole."""
    # The restore that follows is made to crash at its third batch.
    for _ in range(4):
        t.carry_on()
    t.strike("loss of every catalog, and rot in a history file", *t.nodes)
    t.ranked()
    began = t.history.now()
    copies = copies_without_catalog(t, t.nodes)
    history = bytearray((copies[0] / "history").read_bytes())
    history[history.index(b"schema")] ^= 1
    (copies[0] / "history").write_bytes(history)
    done = t.cluster.command(t.others()[0], "salvage", copies[0], "--accept-old-disks", "--to", folder)
    t.require("saved", "a salvage that lacks a record does not succeed", not done)
    # One disk of a busy cluster may fall short for other reasons too.
    said = (t.history.folder / "commands.log").read_text()
    t.require("saved", "it names the damaged file", f"{copies[0] / 'history'} has damaged records" in said)
    done = t.cluster.command(t.others()[0], "salvage", *copies, "--accept-old-disks", "--to", folder)
    t.require("saved", "the batches can be salvaged", done)
    t.carry_on()
    t.carry_on()
    return began


def outrun_two_disks(t, must_go_on=False):
    """Three voters go on without the other two. Returns one of the three, and what stops all and rolls the rest back."""
    knowing, *others = t.rng.sample(t.ranked()[:5], 5)
    forgetful, away = others[:2], others[2:]
    t.strike("two old disks", *forgetful)
    if must_go_on:
        # Or these two could record a batch whose copies are all on the other three, and newer than the two old disks.
        # Its only copy would then be on the node that stays away, and the cluster would rightly publish nothing without it.
        for node in away:
            node.signal(signal.SIGSTOP)
    roll_backs = [node.back_up() for node in forgetful]
    for node in away:
        node.kill()
    t.carry_on(*away)

    def stop_and_roll_back():
        kill_all(t)
        for roll_back in roll_backs:
            roll_back()
        for node in t.nodes:
            if node is not knowing:
                node.start()

    return knowing, t.others(*away), stop_and_roll_back


def two_old_disks(late_by):
    def fault(t):
        knowing, _, stop_and_roll_back = outrun_two_disks(t)
        stop_and_roll_back()
        time.sleep(late_by)
        knowing.start()
        t.carry_on()

    return fault


def lose_history_and_take_it_back(t, damage=lambda t, knowing: None):
    """The only node that knows better stays away, until an operator has the others go on. That gives up promises, as the README
    says it does, so from there on the answers go into a history of their own."""
    t.carry_on()
    knowing, up, stop_and_roll_back = outrun_two_disks(t, must_go_on=True)
    lost = t.progress.save(up)["batch"]
    t.workload.stop()
    t.progress.conclude(up)
    t.progress.read_records(up)
    began, t.cluster.replaced = t.history.now(), True

    stop_and_roll_back()
    damage(t, knowing)
    t.go_on_without(knowing)
    new, text = t.aside("forked"), data.deep("forked", lanes=1)
    t.history.keep_sent(text)
    saved = new.save(t.others(knowing), "forked", text)
    new.publish(t.others(knowing), saved["body"]["version"])
    both = Record([*t.history.events, saved | {"start": began - 2, "end": began - 1}])
    last_seen = max(both.known - 1, new.latest(t.others(knowing)))
    knowing.start()
    is_stopped(t, new, knowing, lost)

    folder = t.cluster.scratch / "salvaged"
    backups.succeed(t, "salvage", knowing.data, "--partial", "--to", folder)
    backups.succeed(t, "restore", folder, f"--last-seen={last_seen}")
    t.require("rising", "the next version is above both histories", new.latest(t.others()) == last_seen + 1)
    told = [
        new.answer("a record is told", t.others(), lambda node: new.client.version(node, n), (200, 410))
        for n in range(last_seen + 2)
    ]
    records = [event["body"] for event in told if event["status"] == 200]
    held = {batch for it in records for batch in it["batches"]} - {batch for it in records for batch in it["withdrawn"]}
    backups.nothing_earlier_is_lost(t, both, began, held)
    backups.is_exact(t, new, both, last_seen + 1, held)
    new.healthy(t.others())
    backups.verified(t, new, last_seen + 1)


def lose_history_with_a_damaged_witness(t):
    """As above, and the history file of the node that knows better has lost its newest records."""

    def damage(t, knowing):
        path = knowing.data / "history"
        whole = path.read_bytes()
        how = t.rng.choice(["gone", "old", "rotten"])
        t.strike(f"history file {how}", knowing)
        if how == "gone":
            path.unlink()
        else:
            kept = whole[: whole.index(0, len(whole) // 4) + 1]
            path.write_bytes(kept if how == "old" else kept + bytes(byte ^ 1 for byte in whole[len(kept) :]))

    lose_history_and_take_it_back(t, damage)


def is_stopped(t, new, knowing, lost):
    def alarm(node):
        told = new.client.batch(knowing.address, lost)
        t.require("saved", "a node does not deny a batch that it has", told["status"] != 404, told=told)
        return new.client.metric(node, "lost_history")

    for node in t.others():
        new.demand("the alarm is raised", [node], alarm)
    # Long enough for the lost batches' files to be collected.
    time.sleep(8)
    for node in t.others():
        told = [
            new.client.batch(node, lost),
            new.client.version(node),
            new.client.query(node, "size"),
            new.client.start_run(node),
            new.client.put(node, "refused", data.deep("refused", lanes=1)),
        ]
        stopped = all(event["status"] in (None, 503) for event in told) and not new.client.ready(node)
        t.require("saved", "a cluster that has lost history answers 503", stopped, told=told)
