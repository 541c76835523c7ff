"""What the reproductions about the command and the Python package share."""

from rig import Cluster, file, scene

IMPORTS = "<http://www.w3.org/2002/07/owl#imports>"
UPPER = "<x:Plasma> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:Sample> ."
TUBE = "<x:tube> a <x:Plasma> ."


def catalog(files, folder="."):
    """Writes a catalog that gives each IRI its file."""
    entries = "".join(f'<uri name="{iri}" uri="{name}"/>' for iri, name in files.items())
    file(
        f"{folder}/catalog-v001.xml",
        f'<catalog xmlns="urn:oasis:names:tc:entity:xmlns:xml:catalog">{entries}</catalog>',
    )


def with_upper_ontology():
    """A cluster, and a catalog that has <x:upper>, by which plasma is a sample."""
    catalog({"x:upper": "upper.ttl"})
    file("upper.ttl", UPPER)
    return Cluster(1, rules=["rdfs"])


def release(cluster, name, text, *options, graph=None):
    """Replaces the graph <x:NAME> by a file beside the catalog."""
    return cluster.command("ingest", file(f"{name}.ttl", text), "--graph", graph or f"x:{name}", "--replace", *options)


def needed(done):
    scene(done.returncode == 0, done.stderr[-400:])
    return done


def holds(cluster, pattern):
    return cluster.select(f"ASK {{ {pattern} }}")
