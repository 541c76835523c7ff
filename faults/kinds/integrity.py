"""Files that are damaged while they are being made, that are not the ones on record, or that cannot be read in time."""

import fcntl
import os
import shutil
import signal
import threading
from contextlib import ExitStack, contextmanager, suppress

from .. import data
from .disks import spoil


def sound_again(t):
    """The job goes on, and every copy that the cluster counts on is good."""
    t.carry_on()
    t.ranked()

    def is_verified(node):
        told = t.client.verify(node, t.progress.latest([node]))
        return told["status"] == 200 and not told["body"]["problems"]

    t.progress.demand("`verify` finds no problem", t.others(), is_verified, pause=1)


def flip_while_written(t, victims, pattern, count):
    """Flips the first bit of so many files, each as soon as it has one."""
    t.strike("flipped bits", *victims, pattern=pattern)
    flipped, over = set(), threading.Event()

    def flip():
        while len(flipped) < count and not over.is_set():
            for path in {path for victim in victims for path in victim.data.glob(pattern)} - flipped:
                with suppress(FileNotFoundError, IndexError), open(path, "r+b", buffering=0) as file:
                    os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1]), 0)
                    flipped.add(path)

    threading.Thread(target=flip, daemon=True).start()
    try:
        t.progress.demand(f"files are written to {pattern}", [None], lambda _: len(flipped) >= count)
    finally:
        over.set()
    sound_again(t)


def flips_in_a_run(t):
    flip_while_written(t, t.ranked(), "staging/*", 3)


def flips_in_a_merge(t):
    """A merge gives its file the number 0, and would be done with it too soon for this test."""
    ranked = t.ranked()
    for node in ranked:
        node.kill()
    for node in ranked:
        node.start("merge-before-sync=sleep:200")
    flip_while_written(t, t.ranked(), "staging/*-0", 6)


def flips_in_transfers(t):
    """All that arrives at a node passes through here: chunks, copies of segments, and repairs."""
    flip_while_written(t, [t.victim()], "incoming/*", 3)


def after_an_earlier_cluster(t):
    """Another cluster has lived on the same machines, and begun the same way. Its disks are kept."""
    everyone, earlier = t.others(), t.aside("earlier")
    earlier.demand("a cluster is created", everyone, lambda node: t.cluster.command(node, "init", "--nodes=5"))
    earlier.publish(everyone, earlier.save(everyone, "earlier", data.deep("earlier", lanes=1))["body"]["version"])
    for node in t.nodes:
        node.kill()
    for node in t.nodes:
        node.data.rename(node.disk / "earlier")
        node.start()
    t.begin()


def restart_with_earlier(t, whole_disk):
    def names(disk):
        return {path.name for path in disk.glob("files/*")}

    pairs = [(node, donor.disk / "earlier") for node in t.ranked() for donor in t.nodes]
    victim, earlier = max(pairs, key=lambda pair: len(names(pair[0].data) & names(pair[1])))
    victim.kill()
    namesakes = names(victim.data) & names(earlier)
    t.strike("another cluster's files", victim, whole_disk=whole_disk, namesakes=len(namesakes))
    t.require("the test itself", "names repeat between clusters", namesakes)
    folder = "" if whole_disk else "files"
    shutil.rmtree(victim.data / folder)
    shutil.copytree(earlier / folder, victim.data / folder, ignore=shutil.ignore_patterns("catalog"))
    foreign = {path: path.read_bytes() for path in victim.files() if path.name in namesakes}
    if whole_disk:
        waits_to_be_salvaged(t, victim)
    victim.start()
    for node in t.others():
        t.progress.export([node])
    t.repaired(foreign)
    sound_again(t)


def waits_to_be_salvaged(t, victim):
    """A disk that has the records of another cluster's batches joins only once an operator has taken them away."""
    victim.start()
    t.progress.demand("the node says why it waits", [None], lambda _: "another cluster's batches" in victim.log.read_text())
    for node in t.others(victim):
        t.progress.export([node])
    t.require("saved", "another cluster's disk joins nothing", not t.client.ready(victim.address))
    victim.kill()
    said = t.history.folder / "commands.log"
    t.cluster.command(victim.address, "salvage", victim.data, "--partial", "--to", victim.disk / "salvaged")
    t.require("saved", "salvage still knows of its one batch", " of 1 batches" in said.read_text())
    (victim.data / "history").unlink()
    shutil.rmtree(victim.data / "catalog")


def foreign_files(t):
    restart_with_earlier(t, whole_disk=False)


def foreign_disk(t):
    """All of it but the catalog, by which the node would know that it belongs elsewhere."""
    restart_with_earlier(t, whole_disk=True)


def no_good_copy(t):
    """Nobody asks for a run, and yet there is a new version."""
    t.ranked()
    version, rng = t.progress.latest(t.others()), t.side_rng()
    t.strike("both copies of segments spoiled")
    for paths in t.cluster.copies().values():
        for path in paths if len(paths) == 2 else []:
            spoil(rng, path, truncate=False)
    t.progress.status("the closure is recomputed unasked", t.others(), lambda status: status["version"] > version)
    t.progress.export(t.others())


def swapped_names(t):
    victim = t.victim()
    t.strike("swapped names", victim)
    with t.paused(victim):
        paths, aside = victim.files(), victim.disk / "aside"
        t.side_rng().shuffle(paths)
        for one, other in zip(paths[::2], paths[1::2]):
            # The pause takes a moment to reach every thread.
            with suppress(FileNotFoundError):
                one.rename(aside)
                other.rename(one)
                aside.rename(other)
    sound_again(t)


def pipes_for_files(t):
    """Opening one would wait for ever."""
    victim = t.victim()
    t.strike("pipes in place of files", victim)
    for path in victim.files():
        os.mkfifo(victim.disk / "pipe")
        (victim.disk / "pipe").replace(path)
    t.carry_on()
    t.progress.demand("the pipes are gone", [None], lambda _: not any(path.is_fifo() for path in victim.files()))
    sound_again(t)


@contextmanager
def reads_hanging(t, victim, paths=None):
    """Each file is replaced by a copy under a lease, for which Linux lets whoever opens it wait 45 seconds."""
    t.strike("hanging disk", victim)
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with ExitStack() as leases:
        for path in paths or victim.files():
            with suppress(FileNotFoundError):
                copy = shutil.copy(path, victim.disk / "leased")
                fcntl.fcntl(leases.enter_context(open(copy)), fcntl.F_SETLEASE, fcntl.F_WRLCK)
                os.replace(copy, path)
        yield


def hanging_disk(coordinator):
    def fault(t):
        ranked = t.ranked()
        victim = ranked[0] if coordinator else t.rng.choice(ranked[1:])
        with reads_hanging(t, victim):
            t.notice(victim, "notice a hanging disk")
            t.require("progress", "a node whose disk hangs is not ready", not t.client.ready(victim.address))
            t.carry_on(victim)
            t.progress.healthy(t.others(victim))
        sound_again(t)

    return fault


def hanging_catalog(t):
    """Only a file of the leader's catalog hangs, which nothing but its scrub reads."""
    # In its first moments a node writes that file anew, which would undo the fault.
    t.carry_on()
    victim = t.ranked()[0]
    with reads_hanging(t, victim, [victim.data / "catalog" / "identity"]):
        t.notice(victim, "notice a hanging catalog")
        t.carry_on(victim)
    sound_again(t)


def hanging_disk_in_a_run(t):
    """With no scrub, only the reasoning process reads."""
    t.carry_on()
    victim = t.victim()
    victim.kill()
    victim.start(TESSERA_SCRUB_EVERY="1h")
    t.ranked()
    t.progress.save(t.others())
    with reads_hanging(t, victim):
        report = t.progress.finish(t.others(victim), t.progress.start_run(t.others(victim), rebuild=False))
        t.require("progress", "an attempt does not wait for a disk", len(report["attempts"]) > 1, report=report)
    sound_again(t)
