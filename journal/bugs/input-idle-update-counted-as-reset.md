# An update that left a graph alone counted as its reset

**Found by** an independent test of the clients. **Shown by** `input-silent-move-of-nothing-undoes-edits` and `input-emptied-dataset-resets-other-graphs`: after `MOVE SILENT` from an empty graph, or `DROP ALL` in a dataset, an unchanged file undid a deletion.

**Cause.** An update's record says what its text would do to whole graphs, and `ingest` believed it.

**Fix.** The record counts only if the update has reached the graph and no row of the file is left there. That costs one more reading of the saved file after a `DROP` or `MOVE`.

**Test.** `an_update_that_has_left_a_graph_alone_is_no_reset_of_it`.
