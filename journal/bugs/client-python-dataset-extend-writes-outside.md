# A dataset's `extend` wrote to the unnamed graph

**Found by** an independent test of the clients, with `client-python-dataset-extend-writes-outside`.

**Cause.** The package skipped its check for the syntaxes that can name graphs, though a triple in them need not.

**Fix.** It has `ingest` read the graphs of each file first (`--named-graphs-only`, hidden). That costs one more pass over such a file.

**Test.** `test_a_dataset_refuses_quads_that_leave_out_their_graph`, not run on the old code.
