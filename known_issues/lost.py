"""A scene of lost history, for the scripts that begin from it."""
from rig import *


def done(c, *args):
    result = c.command(*args)
    scene(result.returncode == 0, f"{args[0]}: {result.stderr[-300:]}")


def chunk_without_its_record():
    """Returns a cluster that has been restored, and the last chunk of an acknowledged batch that it still lacks.

    The chunk is on node 4, as if that had been killed just before the batch was saved. The record is on node 3, which is away.
    """
    c = Cluster(5, env={"TESSERA_GONE_AFTER": "3s"}, workers=1)
    chunks = lambda: {path for path in c.folder.glob("node-*/files/*-*") if path.read_bytes().startswith(b"TSCH")}
    c.stop()
    for node in range(3):
        shutil.copytree(c.disk(node), TMP / f"old-{node}")
    for node in range(5):
        c.start(node)
    c.healthy()
    done(c, "admin", "copies", "--batch", 5)
    c.put("first", '<x:a> <x:p> "first" .\n')
    done(c, "admin", "copies", "--batch", 3)
    has = lambda node, batch: wait(lambda: batch in (c.disk(node) / "history").read_bytes(), 30)
    scene(has(4, b"first"), "node 4 has no record of the first batch")
    c.kill(4)
    before = {path.name for path in chunks()}
    c.put("second", '<x:a> <x:p> "Lovelace" .\n')
    scene(has(3, b"second"), "node 3 has no record of the second batch")
    c.stop()

    source = next(path for path in chunks() if path.name not in before)
    chunk = source.rename(c.disk(4) / "files" / source.name)
    (c.disk(3) / "files" / chunk.name).unlink(missing_ok=True)
    for node in range(3):
        shutil.rmtree(c.disk(node))
        shutil.copytree(TMP / f"old-{node}", c.disk(node))
        c.start(node)
    scene(wait(lambda: c.command("admin", "recover", "--accept-data-loss").returncode == 0, 30), "no recovery")
    c.healthy()
    c.start(4)
    scene(wait(lambda: b"salvage" in c.call("GET", "/status")[2], 30), "no alarm")
    done(c, "salvage", c.disk(4), "--partial", "--to", TMP / "lost")
    done(c, "restore", TMP / "lost", "--last-seen", 5)
    scene(chunk.exists(), "the chunk went with the restore")
    return c, chunk
