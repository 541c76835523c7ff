# After a purge or a busy day, an unchanged file undid a curator's deletion

**Found by** an independent test of the clients.

**How it showed.** `ingest tonight.rdfp donors.nt` applied the second file anew, although the patch had not touched it.

**Cause.** Where the node cannot compare rows, it lists all batches that might undo a file. The command took that for certain.

**Fix.** The command compares the two files itself.

**Test.** `a_patch_that_misses_the_next_file_does_not_make_it_due_even_after_a_purge`.

**Cost.** It parses both files, and holds about 70 bytes for each of the patch's deletions.
