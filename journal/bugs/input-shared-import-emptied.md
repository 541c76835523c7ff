# An import was emptied while another ontology had it

**How it showed.** `input-shared-import-emptied`: an ontology that was last sent with `--no-imports`, from a pipe or over HTTP did not keep its imports' graphs from being emptied.

**Cause.** A replacement's record had only the imports that the client had followed.

**Fix.** The node adds the objects of `owl:imports` in the replacement itself to its record, and `ingest` follows those records through the imports' own.

**Test.** `an_import_stays_however_the_other_ontology_that_has_it_was_sent` in `cli/tests/storage/ingest.rs`.

**Cost.** A look through the terms of each chunk of a replacement, and up to 16 KiB more in its record. Records that 0.2 made stay as they are.
