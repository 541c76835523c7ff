#!/usr/bin/env python3
"""`ingest --exec` saves the output of a command in which a step has failed.

Expected: nothing is saved if any step fails.
Cause: the shell goes on after a failure on the left of `&&`, in `<(...)`, and in a `$(...)` that is an argument.
"""

from rig import TMP, Cluster, check, file

cluster = Cluster(1, workers=1)
there, missing = file("there.nt", "<x:sample> <x:donor> <x:ann> .\n"), TMP / "missing.nt"
commands = {
    "and": f"test -s {missing} && cat {missing}; cat {there}",
    "process": f"cat {there} <(cat {missing})",
    "argument": f'echo "$(cat {missing})"; cat {there}',
}
saved = [
    name for name, line in commands.items() if not cluster.command("ingest", "--id", name, "--exec", line).returncode
]
check(not saved, f"these were saved, although a step failed: {saved}")
