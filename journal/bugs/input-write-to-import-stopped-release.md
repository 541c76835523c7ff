# A write to an import's graph stopped every later release

**Found by** an independent test of the nightly job. Once the job's token had added to the graph of an import, or patched it, the release was refused although the import had not changed.

**Cause.** The write counted as a step that the import was meant to undo. But an import never replaces what was put there by hand.

**Fix.** An import has no job of its own, so any partial change of its graph is an edit. Only a deletion by a pattern that leaves nothing of it is unclear. That now stops a new release too, which used to go on without its import.

**Test.** `what_the_job_has_written_to_the_graph_of_an_import_stays`.
