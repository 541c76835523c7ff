# An import replaced or emptied what others had saved

**How it showed.** In a review of the fix of `input-import-empties-unnamed-graph`, each time with exit status 0:
- what a curator had added to an import's graph was gone after the next release;
- a batch that was saved between the check of a graph and the saving of the import was gone;
- of two `ingest --replace` at once, one emptied an import that the other needed.

**Cause.** Only replacements counted as filling a graph by hand, and `ingest` judged and saved in separate steps.

**Fix.** `GET /batches?adds-to=` reads which batches have added to the graphs since their imports. Such a graph is refused, or if it is no longer imported, left.
An import fills or empties its graph with `since=`, the last sequence that the command has judged. The node tests the later batches, and the catalog saves only if
none has come after those. On a 412 the command judges again. Once its file is saved, it refills any import that another command has emptied or replaced in the meantime.

**Tests.** `an_import_takes_nothing_that_was_added_to_its_graph`, `an_import_takes_nothing_that_is_saved_while_it_is_sent` and
`two_releases_at_once_leave_the_import_that_one_needs` in `cli/tests/storage/ingest.rs`.

**Cost.** A release has a node read the additions and patches since its oldest import. An addition blocks its import until the graph is emptied or the batch withdrawn,
even if its triples have been deleted again. Saving an import is a 503 if 500 tries each meet another batch. The log has a new command, `SaveBatchAfter`, and there are three new parameters.
