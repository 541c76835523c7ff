#!/usr/bin/env python3
"""`ingest --map` refuses a plain CSV with "the archive expands over 2000 times. Unpack it first", about a file that it has made itself.

Promised: `ingest --map` sends the triples that the mapping makes, and a release may be of any size (rml.md, limits.md).
Happens: a mapping takes the sites out of a table of visits, which is sorted by site. RML's result is a set of nine triples, but each row writes
its three again. With 300,000 rows the night passes. Once the table has grown to a million, it exits with 2, and the user has no archive to unpack.
Cause: cli/commands/map.rs:to_file writes the repeated lines as zstd, and rdf/compression.rs:Unpacked::read takes that ratio for a bomb.
"""

from connectors_rig import CONTROL
from rig import TMP, Cluster, check, file

rows = 300_000 if CONTROL else 1_000_000
file(
    "visit.csv",
    "visit,site,name,city\n"
    + "".join(f"{it},{it * 3 // rows},General Hospital {it * 3 // rows},Leeds\n" for it in range(rows)),
)
rules = file(
    "sites.ttl",
    """@prefix rml: <http://w3id.org/rml/> . @prefix : <http://example.org/> .
<#Site> rml:logicalSource [ rml:source [ rml:path "visit.csv" ] ] ;
  rml:subjectMap [ rml:template "http://example.org/site/{site}" ; rml:class :Site ] ;
  rml:predicateObjectMap [ rml:predicate :name ; rml:objectMap [ rml:reference "name" ] ] , [ rml:predicate :city ; rml:objectMap [ rml:reference "city" ] ] .""",
)
cluster = Cluster(1)
done = cluster.command("ingest", TMP, "--map", rules, "--replace", "--graph", "http://example.org/sites")
check(done.returncode == 0, f"status {done.returncode}: {done.stderr.strip()[-110:]}")
cluster.run()
check(len(cluster.select("SELECT * { ?site <http://example.org/name> ?name }")) == 3, "the sites are not there")
