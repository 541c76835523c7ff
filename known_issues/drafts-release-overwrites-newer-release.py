#!/usr/bin/env python3
"""A release that has waited in a draft replaces a newer one, which went live meanwhile.

Expected: the publication is refused, since the draft has not seen the newer release.
Cause: a publication does not compare the source's head with the one that the draft began from.
"""

from rig import Cluster, check, file, scene

cluster = Cluster(1, workers=1)
for night, options in ("monday", []), ("tuesday", ["--draft", "review"]), ("wednesday", []):
    release = file(f"{night}.nt", f'<x:sample> <x:result> "{night}" .\n')
    done = cluster.command("ingest", "--replace", "--graph", "x:lab", release, *options)
    scene(done.returncode == 0, done.stderr)
    cluster.run()
done = cluster.command("draft", "publish", "review")
rows = cluster.select("SELECT ?night { <x:sample> <x:result> ?night }")
check(rows == [{"night": "wednesday"}], f"the publication ended with {done.returncode}, and left {rows}")
