#!/usr/bin/env python3
"""Parquet keys of the types UUID, DOUBLE and DECIMAL get other spellings than the same keys elsewhere, so links go astray with status 0.

Promised: Parquet's values keep their types, each with "the datatype that R2RML gives its type in SQL" (rml.md, parquet_in.rs). R2RML joins by value.
Happens: DuckDB's UUID 123e4567-e89b-12d3-a456-426614174000 is read as the hexBinary 123E4567E89B12D3A456426614174000. A template gives
another IRI than the same column does from CSV or JSON, without a warning, and a join between the two gives nothing.
pandas saves an integer key that has a gap as DOUBLE, and Oracle's NUMBER arrives as DECIMAL(38,10). Those keys are joined as the texts
`12.0` and `12.0000000000`, so no row finds the parent 12. The release is saved without any of its links, with only a warning.
Cause: tables/rml/parquet_in.rs:push ignores LogicalType::Uuid, and rml/apply.rs:keys compares numbers by their spelling.
A correct command links the rows, or fails.
"""

import duckdb
from connectors_rig import CONTROL, mapped, mapping
from rig import TMP, check, file, scene, tessera

rules = file(
    "join.ttl",
    """@prefix rml: <http://w3id.org/rml/> .
<#Person> rml:logicalSource [ rml:source [ rml:path "person.csv" ] ] ; rml:subjectMap [ rml:template "e:row/{id}" ] .
<#Visit> rml:logicalSource [ rml:source [ rml:path "visit.parquet" ] ] ; rml:subjectMap [ rml:template "e:row/visit{id}" ] ;
  rml:predicateObjectMap [ rml:predicate <e:patient> ;
    rml:objectMap [ rml:parentTriplesMap <#Person> ; rml:joinCondition [ rml:child "person" ; rml:parent "id" ] ] ] .""",
)
uuid, wrong = "123e4567-e89b-12d3-a456-426614174000", []
for key, parent, child in [(uuid, "UUID", "UUID"), ("12", "BIGINT", "DOUBLE"), ("12", "BIGINT", "DECIMAL(38,10)")]:
    # The parents are Parquet too where the key is a number, so that both sides have types.
    name = "person.csv" if parent == "UUID" else "person.parquet"
    duckdb.sql(f"COPY (SELECT '{key}'::{parent} id) TO '{TMP}/{name}'")
    duckdb.sql(f"COPY (SELECT 1 id, '{key}'::{'VARCHAR' if CONTROL else child} person) TO '{TMP}/visit.parquet'")
    scene(
        len(duckdb.sql(f"FROM '{TMP}/visit.parquet' v JOIN '{TMP}/{name}' p ON v.person = p.id").fetchall()) == 1,
        "SQL does not join them",
    )
    done = tessera("map", file("m.ttl", rules.read_text().replace("person.csv", name)), TMP)
    scene(done.returncode == 0 or not CONTROL, done.stderr)
    if done.returncode == 0 and f"<e:row/visit1> <e:patient> <e:row/{key}> ." not in done.stdout:
        wrong.append(f"{child} key {key}: no link")
duckdb.sql(f"COPY (SELECT '{uuid}'::{'VARCHAR' if CONTROL else 'UUID'} id, 'Ann' AS name) TO '{TMP}/person.parquet'")
done, got = mapped(mapping("person.parquet", "name"))
wrong += [f"the UUID gives <e:row/{it[0]}>, with stderr {done.stderr!r}" for it in got if it[0] != uuid]
check(not wrong, "status 0, and " + "; ".join(wrong))
