#!/usr/bin/env python3
"""Under `admin archive --wait`, a release that was archived nights ago cannot be refilled if it is lost just after the nodes have written it whole.

Promised (P151, promises.md): a batch that has lost all its copies is refilled from the archive without an operator, and under --wait the archive is
sure to have it. known-issues.md names the archive as the remedy for backups from before a fold.

The nodes fold a source, and at once drop the chain that the new chunks replace. The archive gets those only with its next backup: seconds later
here, and as long as a whole source takes to copy in real use. If they are lost meanwhile, the status says "NO NODE HAS", and the archive "it was
lost before it was archived", although it has every row. It then takes no more backups, so every write gets 503, and no rebuild can run.

Cause: ingest/fold/mod.rs commits `Fold` and `Collect` without waiting for the archive, and backup/archiver/refill.rs:refill_lost finds only the very chunks.
With CONTROL=1 the chunks are lost after the archive has caught up.
"""

import os
import time

from rig import TMP, Cluster, check, file, scene, wait

CONTROL = bool(os.environ.get("CONTROL"))


def cli(c, *args):
    done = c.command(*args)
    scene(done.returncode == 0, f"{args}: {done.stderr[-400:]}")
    return done.stdout


def asserted(c):
    return sorted(line for line in cli(c, "export", "--asserted").splitlines() if line != "# end")


c = Cluster(1, flags=["--keep-named", "1s", "--scrub-every", "1s"])


def files():
    return set((c.disk(0) / "files").iterdir())


cli(c, "admin", "archive", TMP / "archive")
cli(c, "admin", "archive", "--wait")
cli(c, "admin", "keep-versions", 20)  # So that the fold comes at a known moment.
for night in range(6):
    cli(
        c,
        "ingest",
        "--replace",
        "--graph",
        "x:lab",
        file("lab.nt", "".join(f'<x:s{i}> <x:night> "{night}" .\n' for i in range(6000))),
    )
    cli(c, "run")
expected = asserted(c)
time.sleep(3)
before = files()
cli(c, "admin", "keep-versions", 2)
scene(wait(lambda: "wrote a release whole" in c.log(0), 30, 0.02), "no fold")
time.sleep(15 if CONTROL else 0.3)
c.stop()
new = [path for path in files() - before]
scene(new, "the fold has written nothing")
for path in new:
    path.unlink()
c.start(0)
scene(wait(lambda: c.call("GET", "/status")[0] == 200, 60), "the node does not serve")
time.sleep(5)
is_refilled = wait(lambda: "NO NODE HAS" not in c.command("status").stdout, 40, 1)
if not is_refilled:
    print(*(line[:260] for line in c.command("status").stdout.splitlines() if "archive" in line), sep="\n")
    print("a write gets", c.call("PUT", "/batches/other", "<x:a> <x:b> <x:c> .\n")[0])
check(is_refilled, "the archive has not refilled a release that it had long had")
cli(c, "run", "--rebuild")
check(asserted(c) == expected, "the data has changed")
