#!/usr/bin/env python3
"""A language tag that has passed through CONCAT is compared in lower case, so a deletion takes what it meant to keep.

Expected: the label stays, as it does with `LANG(?label) != "en-GB"`.
Cause: tags are stored in lower case, and case is ignored only where an expression is known to be a tag.
"""

from rig import Cluster, check, scene

cluster = Cluster(1, workers=1)
cluster.put("labels", '<x:tumour> <x:label> "tumour"@en-GB .\n')
cluster.run()
update = 'DELETE { ?s ?p ?label } WHERE { ?s ?p ?label FILTER(CONCAT("@", LANG(?label)) != "@en-GB") }'
scene(cluster.update(update)[0] == 200, "the update was refused")
check(cluster.select("ASK { <x:tumour> <x:label> ?label }"), "the label in en-GB was deleted")
