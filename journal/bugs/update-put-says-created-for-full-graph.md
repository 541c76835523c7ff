# A `PUT` said "created" of a graph that had triples

**Found by** the review of 0.4.

**How it showed.** `update-put-says-created-for-full-graph`: it answered 201 while it replaced an acknowledged quad.

**Cause.** Of the waiting changes, only batches whose request named the graph counted.

**Fix.** Any that may reach the graph counts, and so does its withdrawal. The answer is now 200 also if a waiting patch happens to have emptied the graph.

**Test.** `the_graph_store_writes_only_the_graph_that_is_named_and_creates_none_that_has_triples` in `cli/tests/drafts/updates.rs`.
