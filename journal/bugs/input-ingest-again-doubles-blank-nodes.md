# `ingest` sent a file again, and doubled its blank nodes

**How it showed.** `input-ingest-again-doubles-blank-nodes`: after one patch of over 100,000 rows. `storage-purge-makes-ingest-repeat-patch`: after a purge.

**Cause.** `undone-by` listed every later batch once it could not compare, and a file that was sent again got new blank nodes. That also doubled them when one of its triples really had been deleted.

**Fix.** A file that is sent again keeps the blank nodes of its first batch, so sending it changes just what was undone, and "may have been undone" is safe to act on. Also, `undone-by` now compares
large patches in passes that fit in memory, and compares any purged batch that has lost no rows. `--skip-bad-lines` gives blank nodes other labels, so N-Triples and N-Quads are first compared
with their first batch, and then go the way that they went then.

**Test.** `a_file_that_is_in_force_is_not_sent_again_and_none_gets_its_blank_nodes_twice` and `skipping_bad_lines_only_once_doubles_no_blank_nodes` in `cli/tests/storage/ingest.rs`.

**Cost.** `PUT /batches/{id}` has the new parameter `again`. `undone-by` reads a batch once for each pass. To send N-Triples or N-Quads again takes two or three uploads, of which only the last is saved.
