#!/usr/bin/env python3
"""Under `admin shapes --infer`, a draft that gives a lesser name to a term of the shapes that the data lacks is refused for an old violation.

Expected (shapes.md; P115): only a violation "that the latest version lacks" stops a draft.
Cause: the result has the canonical name, and `Forerunners::names` knows only members that had a key in the earlier version.
The same goes for `BIND(<x:consent> AS ?path)`. With CONTROL=1 the target has a triple beforehand.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file, scene

c = Cluster(1, workers=1)
shape = "PREFIX sh: <http://www.w3.org/ns/shacl#> <x:S> sh:targetNode <x:b> ; sh:path <x:consent> ; sh:minCount 1 ."
ok(c, "admin", "shapes", "--infer", file("s.ttl", shape))
ok(c, "update", f"INSERT DATA {{ <x:{'b' if CONTROL else 'z'}> a <x:Donor> }}")
scene(c.command("validate").returncode == 1, "there is no old violation")
ok(c, "update", "--draft", "d", "INSERT DATA { <x:a> owl:sameAs <x:b> }")
done = c.command("draft", "publish", "d")
check(done.returncode == 0, done.stderr.strip())
