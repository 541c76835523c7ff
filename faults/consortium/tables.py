"""A ward that sends a folder of tables with a mapping."""

import random

from ..nights import dumps
from ..nights.clients import Clients
from ..nights.dumps import NAMESPACE, iri, row

MAPPING = f"""@prefix rml: <http://w3id.org/rml/> .
<#Weight> rml:logicalSource [ rml:source [ rml:path "weights.csv" ] ; rml:referenceFormulation rml:CSV ] ;
  rml:subjectMap [ rml:template "{NAMESPACE}{{donor}}" ] ;
  rml:predicateObjectMap [ rml:predicate {iri("weight")} ; rml:objectMap [ rml:reference "weight" ] ] .
"""


def night(clients: Clients, rng: random.Random) -> None:
    batch = clients.new_name("ward")
    weights = [(dumps.donor(number), rng.randrange(70, 73)) for number in range(dumps.DONORS)]
    folder = clients.trial.cluster.scratch / batch
    folder.mkdir()
    clients.write(f"{batch}/weights.csv", "donor,weight\n" + "".join(f"{name},{it}\n" for name, it in weights))
    words = ["--map", clients.write("ward.rml.ttl", MAPPING), "--graph", NAMESPACE + "ward", "--id", batch]
    outcome = clients.send(["ingest", "--replace", *words, str(folder)])
    content = clients.history.keep_sent("\n".join(row(name, "weight", f'"{it}"') for name, it in weights).encode())
    clients.history.add("release", **outcome, batch=batch, graph="ward", content=content, draft=None)
    clients.publish()
