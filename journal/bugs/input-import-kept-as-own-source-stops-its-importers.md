# An import that was a source of its own stopped its importers

**Found by** an independent test of clients and imports. From that source's second release on, each ontology that imported it exited with 2, and was advised to do what had just been done.

**Cause.** The command asked which batch had brought the graph's rows, and wanted that to be the head. A later release is stored as a difference, so the answer was the first release.

**Fix.** It compares the import with the head itself, if that was sent by hand.

**Test.** `an_import_that_is_a_source_of_its_own_may_change`.
