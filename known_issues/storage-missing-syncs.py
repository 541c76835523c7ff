#!/usr/bin/env python3
"""Only two levels of a new data directory are synced, so a loss of power can take the whole of `--data a/b/c` away.
And `backup --keep` does not sync its deletions, so a backup that was deleted for a purge can come back."""
from rig import *


def traced(name, *args):
    return subprocess.Popen(["strace", "-f", "-y", "-o", TMP / name, "-e", "trace=fsync,fdatasync,syncfs,unlink,unlinkat", TESSERA, *map(str, args)],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)


cluster = Cluster(0, init=False)
cluster.processes[0] = traced("node", "node", "--data", TMP / "a/b/c", "--listen", cluster.address(0), "--seeds", cluster.address(0), "--workers", 1)
scene(cluster.command("init", "--nodes", 1).returncode == 0, "init failed")
for name in "first", "second":
    cluster.put(name, f"<x:{name}> <x:p> <x:o> .\n")
    scene(traced("backup", "backup", TMP / "backups", "--keep", 1, "--url", cluster.url()).wait() == 0, "the backup failed")

missing = [f"the folder {folder}" for folder in (TMP, TMP / "a", TMP / "a/b") if f"<{folder}>" not in (TMP / "node").read_text()]
if "sync(" not in (TMP / "backup").read_text().rpartition("unlink")[2]:
    missing.append("the deletions of --keep")
check(not missing, f"never synced: {', '.join(missing)}")
