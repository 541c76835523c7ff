# `DROP ALL` in a dataset emptied the unnamed graph outside it

**Found by** the review of 0.4.

**How it showed.** `update-drop-all-in-dataset-empties-unnamed-graph`: 1,000 triples outside the dataset were deleted, and not counted.

**Cause.** The named graphs were listed from the dataset's closure, but the unnamed one was always cleared.

**Fix.** In a dataset it is cleared only if that closure has any of it. Graphs that an update names, and a `DELETE` without a graph, are still limited only by its token.

**Test.** `all_graphs_of_a_dataset_are_only_its_own` in `cli/tests/drafts/updates.rs`.
