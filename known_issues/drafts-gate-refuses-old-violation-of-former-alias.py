#!/usr/bin/env python3
"""Under `admin shapes --infer`, a draft that deletes a sameAs link is refused for the old violation of a `sh:targetNode` that was an alias.

Expected (shapes.md; P115): only a violation "that the latest version lacks" stops a draft. Here the two reports are the same.
Cause: `Forerunners::names` (771572e44) spares only what is an alias in the LATER version. <x:b> is renamed <x:a>, but the old result has <x:b>.
With CONTROL=1 the link is no sameAs.
"""

from known_rig import CONTROL, ok
from rig import Cluster, check, file, scene

c = Cluster(1, workers=1)
shape = "PREFIX sh: <http://www.w3.org/ns/shacl#> <x:S> sh:targetNode <x:b> ; sh:path <x:consent> ; sh:minCount 1 ."
ok(c, "admin", "shapes", "--infer", file("s.ttl", shape))
link = f"<x:a> {'rdfs:seeAlso' if CONTROL else 'owl:sameAs'} <x:b>"
ok(c, "update", f"INSERT DATA {{ {link} . <x:b> a <x:Donor> }}")
ok(c, "update", "--draft", "d", f"DELETE DATA {{ {link} }}")
before, after = c.command("validate"), c.command("validate", "--draft", "d")
scene(before.returncode == 1 and before.stdout == after.stdout, f"the reports differ: {before.stdout} {after.stdout}")
done = c.command("draft", "publish", "d")
check(done.returncode == 0, done.stderr.strip())
