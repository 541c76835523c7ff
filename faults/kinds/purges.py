"""Purges amid crashes, absences and old disks. The disks themselves are searched, compressed parts included."""

import ctypes
import itertools
import re
import signal
from contextlib import suppress

from .. import data, packed_terms
from .failpoints import has_struck, restart_all

ZSTD_MAGIC = re.compile(re.escape(b"\x28\xb5\x2f\xfd"))
SYMBOL_TABLE = re.compile(rb"FSST(.{%d})" % (255 * 9), re.DOTALL)
UNPACKED_BYTES_MAX = 64 << 20

# Every process of a cluster that has been purged erases once as it starts, so the purge's own turn is the second.
STAGES = [
    "purge-after-chunk=crash@1",
    "purge-before-rewrite=crash@1",
    "purge-before-publication=crash@1",
    "purge-before-erasing=crash@2",
    "purge-while-erasing=crash@2",
]

_numbers = itertools.count()


def expand_symbols(stored):
    """For each table of symbols in a segment, all that follows it up to the next, read as the codes of those symbols."""
    _, *parts = SYMBOL_TABLE.split(stored)
    for table, codes in zip(parts[::2], parts[1::2]):
        symbols = [table[at + 1 : at + 1 + table[at]] for at in range(0, len(table), 9)]
        yield re.sub(rb"\xff(.?)|.", lambda it: symbols[it[0][0]] if it[1] is None else it[1], codes, flags=re.DOTALL)


def files_with(folder, words):
    """The files that hold any of `words`: as they are, in symbols, in packed terms, or in a compressed frame that begins anywhere in them."""
    zstd, unpacked = ctypes.CDLL("libzstd.so.1"), ctypes.create_string_buffer(UNPACKED_BYTES_MAX)
    zstd.ZSTD_findFrameCompressedSize.restype = zstd.ZSTD_decompress.restype = ctypes.c_ssize_t

    def decompress(frames):
        size = zstd.ZSTD_decompress(unpacked, ctypes.c_size_t(len(unpacked)), frames, ctypes.c_size_t(len(frames)))
        return ctypes.string_at(unpacked, max(size, 0))

    def texts(stored):
        yield stored
        yield from expand_symbols(stored)
        yield b"\n".join(packed_terms.of_dictionaries(stored))
        # A pack has many chunks, one after another.
        for chunk in re.split(b"(?=TSCH)", stored):
            yield b"\n".join(packed_terms.of_chunk(chunk, decompress))
        for frame in (stored[magic.start() :] for magic in ZSTD_MAGIC.finditer(stored)):
            size = zstd.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame)))
            if size > 0:
                yield decompress(frame[:size])

    found = []
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError, IsADirectoryError):
            if any(word.encode() in text for text in texts(path.read_bytes()) for word in words):
                found.append(str(path))
    return found


def leave_traces(t):
    """Has one term published and then withdrawn, and another added and deleted by a patch. Returns words from the two."""
    t.ranked()
    nodes, number = t.others(), next(_numbers)
    words = withdrawn, deleted = f"withdrawn-donor-{number}-", f"deleted-donor-{number}-"
    consent = data.deep(withdrawn, lanes=1) + data.ntriples([f":{withdrawn}a owl:sameAs :{withdrawn}b"])
    t.progress.publish(nodes, t.progress.save(nodes, f"consent-{number}", consent)["body"]["version"])
    gone, kept = (data.ntriples([f":{name} :holds :sample"]) for name in (deleted, f"kept-{number}"))
    rows = b"A " + gone + b"A " + kept + b"D " + gone
    t.progress.answer(
        "a patch is taken", nodes, lambda node: t.client.patch(node, f"patch-{number}", rows, kept), (200, 201)
    )
    t.progress.answer("a batch is withdrawn", nodes, lambda node: t.client.withdraw(node, f"consent-{number}"), (202,))
    for word in words:
        holders = sum(bool(files_with(node.data, [word])) for node in t.nodes)
        t.require("the test itself", "the search finds a term before it is purged", holders >= 3, word=word)
    return words


def start(t, nodes):
    return t.progress.answer("a purge is accepted", nodes, t.client.purge, (202,))["body"]["run"]


def finish(t, nodes, run, words):
    report = t.progress.finish(nodes, run)
    t.require("erased", "the purge publishes", report["state"] == "published", report=report)
    live = {node["address"] for node in t.progress.status("the status is told", nodes)["nodes"] if node["live"]}
    for node in t.nodes:
        if node.address in live:
            is_erased(t, "a node that is up", node.data, words)
    earlier = t.progress.answer(
        "an export is answered", nodes, lambda node: t.client.export(node, report["version"] - 1, "canonical"), (200, 410)
    )
    t.require("erased", "earlier versions are dropped", earlier["status"] == 410, told=earlier)


def is_erased(t, where, folder, words):
    found = files_with(folder, words)
    t.require("erased", f"{where} has no purged term", not found, found=found)


def are_erased_when_ready(t, nodes, words):
    for node in nodes:
        t.progress.demand("the node is ready", [node.address], t.client.ready, pause=0.01)
        is_erased(t, "a node that is ready", node.data, words)


def away_and_old(t):
    """One node is dead and one paused during a purge. Then a third is put back to a disk from before it."""
    words = leave_traces(t)
    old = t.rng.choice([node for node in t.nodes if files_with(node.data, words)])
    roll_back = old.back_up()
    run = start(t, t.others())
    finish(t, t.others(), run, words)
    t.strike("old disk after a purge", old)
    old.kill()
    roll_back()
    old.start()
    are_erased_when_ready(t, [old], words)

    words = leave_traces(t)
    dead, paused = t.rng.sample(t.nodes, 2)
    t.strike("absence during a purge", dead, paused)
    dead.kill()
    with t.paused(paused):
        finish(t, t.others(dead, paused), start(t, t.others(dead, paused)), words)
    dead.start()
    are_erased_when_ready(t, [paused, dead], words)

    backup = t.cluster.scratch / f"backup-{next(_numbers)}"
    t.progress.demand("`backup` succeeds", t.others(), lambda node: t.cluster.command(node, "backup", backup))
    is_erased(t, "a later backup", backup, words)


def crash_at_each_stage(t):
    """First in the rebuild. Then all nodes are armed, so each that passes the moment crashes there once."""
    words, victim = leave_traces(t), t.victim()
    run = start(t, t.others())
    t.progress.report("the purge rebuilds", t.others(), run, lambda report: report["round"] >= 2)
    t.strike("crash in a purge's rebuild", victim)
    victim.signal(signal.SIGKILL)
    finish(t, t.others(), run, words)

    for stage in STAGES:
        name, marks = stage.split("=")[0], {node: node.log.stat().st_size for node in t.nodes}
        restart_all(t, stage)
        words = leave_traces(t)
        t.strike("crash in a purge", *t.nodes, failpoint=name)
        finish(t, t.others(), start(t, t.others()), words)
        t.progress.demand(f"the failpoint {name} is reached", t.nodes, lambda node: has_struck(node, name, marks[node]))
        are_erased_when_ready(t, t.nodes, words)
    restart_all(t, None)
