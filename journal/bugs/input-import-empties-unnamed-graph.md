# An import could replace any graph

**How it showed.** `input-import-empties-unnamed-graph`: a downloaded ontology imported `urn:tessera:unnamed`, and so emptied the unnamed graph. It could name any other graph too.

**Cause.** The import's IRI was used as the graph, unchecked.

**Fix.** Before anything is saved, `cli/commands/ingest/by_hand` checks that each import's graph is a named one, not that of `--graph`, and either empty or last replaced by an import. A graph that the
user has replaced with the very same file is left alone. Anything else is refused. [import-takes-what-others-saved.md](import-takes-what-others-saved.md) makes that check atomic with the saving.

**Test.** `an_import_replaces_no_graph_that_was_filled_by_hand` in `cli/tests/storage/ingest.rs`.

**Cost.** A release with imports lists all batches. The first time that an import fills a graph, the command also reads the additions and patches that no run has published yet, since a quad
may name any graph. An import that was loaded by hand has to be kept up by hand, or its graph emptied once.
