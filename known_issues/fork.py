"""The steps by which a cluster of three loses history that only its last node keeps."""
from rig import *


def cli(c, *args):
    done = c.command(*args)
    scene(done.returncode == 0, f"{args[0]}: {done.stderr[-300:]}")


def mark(c, batch, nodes=(2,)):
    """Saves a batch, and returns a test of whether these nodes have recorded it, and so all that came before."""
    c.put(batch, f"<x:{batch}> <x:p> <x:o> .\n")
    paths = [c.disk(node) / name for node in nodes for name in ("history", "catalog/history.copy")]
    return lambda: all(path.exists() and batch.encode() in path.read_bytes() for path in paths)


def begin_lost_history(c):
    scene(wait(mark(c, "in-common", range(3)), 60), "not every node has a history file")
    c.stop()
    for node in range(2):
        shutil.copytree(c.disk(node), TMP / f"old-{node}")
    for node in range(3):
        c.start(node)
    c.healthy()


def roll_back(c):
    scene(wait(mark(c, "lost-last"), 60), "the last node has not recorded what is to be lost")
    c.stop()
    for node in range(2):
        shutil.rmtree(c.disk(node))
        shutil.copytree(TMP / f"old-{node}", c.disk(node))


def go_on(c):
    for node in range(2):
        c.start(node)
    scene(wait(lambda: all(c.call("GET", "/healthz", node=node)[0] == 200 for node in range(2)), 60), "the nodes did not start")
    scene(wait(lambda: c.command("admin", "recover", "--accept-data-loss").returncode == 0, 60, 1), "the cluster did not go on")
    cli(c, "admin", "copies", "--batch", 2)
    c.healthy()


def bring_back_last_node(c):
    has_caught_up = mark(c, "saved-since")
    c.start(2)
    scene(wait(lambda: b"salvage" in c.call("GET", "/status")[2] and has_caught_up(), 60), "the last node has not raised the alarm and caught up")
