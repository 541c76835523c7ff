# An import was emptied because a record did not have it

**How it showed.** `input-import-beyond-record-emptied`: `ingest --replace` emptied a shared import that another ontology still had, if that was sent without its imports, and had some 200 or was saved by 0.2.

**Cause.** The records of the replacements were taken for complete. But a record has room for 16 KiB of the imports that a node finds, and 0.2 noted none.

**Fix.** The records only tell whether there may be something to empty. If so, `ingest` asks again with `GET /batches?read-imports=true`, for which the node reads the last replacement of each graph.
If that fails, the command fails and empties nothing.

**Test.** The third sender of `an_import_stays_however_the_other_ontology_that_has_it_was_sent` in `cli/tests/storage/ingest.rs`.

**Cost.** A release has one node read all replacements in force if it drops an import, and so do later ones for as long as that graph stays without a record that needs it. There is one new parameter. No stored format changes.
