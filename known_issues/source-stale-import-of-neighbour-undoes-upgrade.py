#!/usr/bin/env python3
"""An unrelated edit of one ontology rolls a shared import back, and ingesting the newer copy again exits 0 and does nothing.

docs/guides/loading.md: with --replace, each import is "a release of the graph that has the import's IRI, and is saved ... together with
the importer", and "to go back to an earlier release, ingest its files again".

Two ontologies import the Relation Ontology, each from a copy in its own folder, as Protege and the ODK lay them out. A's copy is upgraded,
and for some nights the new release is live. Then a label changes in B, which silently brings back B's old copy. From then on the
nightly `ingest --replace` of A prints "importing <...> from a/ro.nt" and exits with 0, but that file is neither sent nor live, and no
line says so. Which release of the import is live depends on which importer changed last.
A correct system keeps the newer copy, applies what it is sent, or refuses. CONTROL=1 upgrades B's copy too.

Cause: cli/src/commands/ingest/release.rs:has_edition_of_another (meant to keep importers from taking turns) passes an import over if its importer's release and its own file are as they were when that importer last sent them, even if
another importer has replaced the graph since.
"""

import os

from rig import Cluster, check, file, scene

cluster = Cluster(3, rules=["owl-el"])
RO, OWL = "http://purl.obolibrary.org/obo/ro.owl", "http://www.w3.org/2002/07/owl#"


def send(name, release, label):
    file(
        f"{name}/ro.nt",
        f"<{RO}> a <{OWL}Ontology> .\n".replace(" a ", " <http://www.w3.org/1999/02/22-rdf-syntax-ns#type> ")
        + f'<{RO}> <{OWL}versionInfo> "{release}" .\n',
    )
    file(
        f"{name}/catalog-v001.xml",
        f'<catalog xmlns="urn:oasis:names:tc:entity:xmlns:xml:catalog"><uri name="{RO}" uri="ro.nt"/></catalog>',
    )
    ontology = file(
        f"{name}/{name}.ttl",
        f'<x:{name}> a <{OWL}Ontology> ; <{OWL}imports> <{RO}> . <x:{name}-class> <x:label> "{label}" .\n',
    )
    return cluster.command("ingest", "--replace", "--graph", f"x:{name}", ontology).returncode


def live():
    cluster.run()
    return [row["v"] for row in cluster.select(f"SELECT ?v {{ <{RO}> <{OWL}versionInfo> ?v }}")]


scene([send("a", "2025-06", "one"), send("b", "2025-06", "one")] == [0, 0] and live() == ["2025-06"], "the first night")
scene(send("a", "2025-12", "one") == 0 and live() == ["2025-12"], "the upgrade")
send("b", "2025-12" if os.environ.get("CONTROL") else "2025-06", "two")
live()
status = send("a", "2025-12", "one")
check(
    status != 0 or live() == ["2025-12"],
    f"the last command sent the import of 2025-12 and exited with 0, but the live one is {live()}",
)
print("ok")
