#!/usr/bin/env python3
"""Text that has a language tag among other letters is joined with the tag in lower case, so a deletion takes what it meant to keep.

Expected: the label stays, as it does with `FILTER(?key != "tumour@en-GB")`.
Cause: tags are stored in lower case, and only tests are made a second time with the usual spelling. See journal/language-tags.md.
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
cluster.put("labels", '<x:tumour> <x:label> "tumour"@en-GB .\n')
cluster.run()
update = """DELETE { ?s ?p ?label }
WHERE { ?s ?p ?label BIND(CONCAT(?label, "@", LANG(?label)) AS ?key) MINUS { VALUES ?key { "tumour@en-GB" } } }"""
scene(cluster.update(update)[0] == 200, "the update was refused")
check(cluster.select("ASK { <x:tumour> <x:label> ?label }"), "the label in en-GB was deleted")
