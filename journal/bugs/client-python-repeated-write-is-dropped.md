# In Python, data that had been sent once before was dropped in silence

**Found by** an independent test of the clients, with `client-python-repeated-write-is-dropped`: add an rdflib graph, delete its triple, add the graph again, and the triple is absent. Release 0.4 added it.

**Cause.** `ingest` now passes over an unchanged file that has been edited since, and says so. Python hid that line. And it gives every rdflib graph to `ingest` as a file of one name.

**Fix.** An rdflib graph is a program's own write, like a `PUT` to `/store`, and takes effect over edits. It keeps its blank nodes. A path is a source's file, and is passed over with a warning unless `again=True`.

The first fix always passed `--again`, and an independent test showed that this brought an erased person back. Now the graph is sent again only if `ingest` has passed it over without naming an erasure.

**Tests.** `test_the_same_rdflib_graph_brings_back_nobody_who_was_erased`, `test_an_rdflib_graph_is_written_whatever_was_sent_before` and `test_an_unchanged_file_is_not_passed_over_in_silence`.
