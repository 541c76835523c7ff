"""Works out every fact that a set of rules implies over an RDF graph, in this process or on a cluster.

>>> closure = tessera.reason("drugs.ttl", rules="owl-horst")
>>> closure.query("SELECT * { ?drug a <http://example.org/Drug> }")
"""

from ._closure import Closure, Data
from ._cluster import Cluster, Dataset, Draft, connect, map_tables
from ._local import reason, validate
from ._native import Error, InputError
from ._proof import Proof
from ._report import Report

__all__ = [
    "Closure",
    "Cluster",
    "Data",
    "Dataset",
    "Draft",
    "Error",
    "InputError",
    "Proof",
    "Report",
    "connect",
    "map_tables",
    "reason",
    "validate",
]
