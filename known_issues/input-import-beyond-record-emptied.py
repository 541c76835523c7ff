#!/usr/bin/env python3
"""An ontology with some 200 imports or more was sent without them (--no-imports, a pipe or HTTP). When another ontology drops an
import that they share, `ingest --replace` empties that graph and ends with 0, although the first still imports it.

Meanwhile: ingest such an ontology with --replace and its catalog, which records all imports and fills the graph again.
The same holds for an ontology of any size that 0.2 saved with --no-imports.

Cause: a node notes only 16 KiB of the owl:imports that it finds in a replacement (ingest/src/content.rs), and 0.2 noted none.
"""
from rig import *

cluster = Cluster(1, rules=["rdfs"])
imports = lambda name: f"<e:it> <http://www.w3.org/2002/07/owl#imports> <http://purl.obolibrary.org/obo/imports/{name}.nt> .\n"
file("catalog-v001.xml", "<catalog><rewriteURI uriStartString='http://purl.obolibrary.org/obo/imports/' rewritePrefix=''/></catalog>")
file("shared.nt", "<e:shared> <e:is> <e:here> .\n")


def release(name, text, *options):
    done = cluster.command("ingest", file(f"{name}.nt", text), "--graph", f"e:{name}", "--replace", *options)
    scene(done.returncode == 0, done.stderr[-300:])


release("a", imports("shared"))
release("b", "".join(map(imports, range(0 if os.environ.get("CONTROL") else 400))) + imports("shared"), "--no-imports")
release("a", "")
cluster.run()
check(cluster.select("ASK { <e:shared> <e:is> <e:here> }"), "the graph of an import was emptied while <e:b> imports it")
