# Python's `replace` with no files did nothing

**How it showed.** `client-python-replace-with-nothing`: `replace(graph, [])` succeeded, and the graph kept its triples.

**Cause.** `_ingest` sends nothing if there are no files, which suits only `extend`.

**Fix.** It is an `InputError`. An empty list is more likely a `glob` that matched nothing than a wish to empty the graph, for which there is the empty `rdflib.Graph`.

**Test.** `test_a_cluster_is_edited` in `python/tests/test_closure.py`.

**Cost.** None.
