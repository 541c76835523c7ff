#!/usr/bin/env python3
"""RDF/XML from an address is decoded against the charset that its server states, and its text is garbled with status 0.

Promised: XML may declare an encoding, and `charset=utf-8` overrules that (formats.md, after RFC 7303).
Happens: a server that has transcoded a file answers `application/rdf+xml; charset=utf-8`, and the file still declares ISO-8859-1.
PUT to a node with that header, it gives "Müller". Fetched by `ingest`, it gives "MÃ¼ller".
Cause: cli/remote/web.rs:name_of takes only the format from Content-Type, and the mirror keeps no charset.
A correct command gives the right text, or refuses the file.
"""

from connectors_rig import CONTROL, serve
from rig import Cluster, check, scene

kind = "application/rdf+xml; charset=utf-8"
body = (
    f'<?xml version="1.0" encoding="{"UTF-8" if CONTROL else "ISO-8859-1"}"?><rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:e="e:">'
    '<rdf:Description rdf:about="e:s"><e:name>Müller</e:name></rdf:Description></rdf:RDF>'
).encode()
cluster = Cluster(1)
cluster.put("direct", body, headers={"Content-Type": kind})
done = cluster.command(
    "ingest", "--graph", "e:fetched", serve(lambda _: (200, {"Content-Type": kind}, body)) + "/people.rdf"
)
scene(done.returncode == 0 or (done.returncode == 2 and not CONTROL), done.stderr)
cluster.run()
names = sorted(it["o"] for it in cluster.select("SELECT ?o { <e:s> <e:name> ?o }"))
scene("Müller" in names, "the node does not obey the charset either")
check(names == ["Müller"], f"status 0, and the names are {names}")
