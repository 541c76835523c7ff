# A `POST` to one graph wrote to others

**Found by** an independent test of the clients.

**How it showed.** `store-post-writes-to-other-graphs`: JSON-LD with `@id` and `@graph` got 201, and the named graph stayed empty.

**Cause.** The parameter was taken only as the default for triples that name no graph.

**Fix.** A quad of another graph is a 400, as it is for `PUT`.

**Test.** `the_graph_store_writes_only_the_graph_that_is_named_and_creates_none_that_has_triples` in `cli/tests/drafts/updates.rs`.
