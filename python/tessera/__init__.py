"""Works out every fact that a set of rules implies over an RDF graph, in this process or on a cluster.

>>> closure = tessera.reason("drugs.ttl", rules="owl-horst")
>>> closure.query("SELECT * { ?drug a <http://example.org/Drug> }")
"""

from ._closure import Closure, Data
from ._cluster import Cluster, connect
from ._local import reason
from ._native import Error, InputError
from ._proof import Proof

__all__ = ["Closure", "Cluster", "Data", "Error", "InputError", "Proof", "connect", "reason"]
