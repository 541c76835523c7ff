# Python's views lost their scope, and blank nodes were doubled

Found by the review of 0.4. The tests are in `python/tests/test_views.py`.

**`client-python-dataset-of-draft-changes-live-data`, `client-python-draft-of-dataset-reaches-all-graphs`.** `Draft` and `Dataset` inherit from `Cluster`, whose `draft()` and `dataset()` built a view from the connection alone.
A pinned version lost its pin in the same way, and `erase`, `set_shapes`, `protect` and `create_dataset` on a dataset acted on all graphs. All of these now raise `InputError`.
Separate classes without those methods would be tidier, but give an `AttributeError` that explains nothing. A dataset's `extend`, `replace` and `withdraw` name their own targets, and I left them. An independent test of the fix counts that as the same bug, and it was [mended](client-python-dataset-changes-other-graphs.md).
Only the cluster can check it, since files of quads and imports name their own graphs.

**`client-python-graph-in-list-doubles-blank-nodes`, `client-python-one-call-doubles-blank-nodes`.** A graph's temporary file was named after its place in the list, and a local closure compared a file only with those of earlier calls.
Every graph now has the name that the first had, so a single graph keeps the id that 0.4 gave it.
