# A move destroyed what it had not seen

**How it showed.** `input-move-drops-waiting-batch`: after `ingest` and then `MOVE`, acknowledged triples were in neither graph. `COPY ; DROP` and `INSERT ... WHERE ; CLEAR` did the same.

**Cause.** The copying read the latest version, but the clearing took effect at the batch's place in the order, after batches that the version lacked.

**Fix.** `MOVE` deletes from its source just what it has copied, so it needs no condition and other writers cannot starve it. Any other request that clears after
copying publishes what waits, is saved on condition that nothing has come since, and is otherwise evaluated again. `COPY` and `MOVE` also publish first if they are going to wait anyway.
`CLEAR ALL` copies nothing, and `DELETE ... INSERT` deletes only what it has read, so those are as they were.

**Test.** `a_move_loses_nothing_that_is_only_saved` and `a_move_loses_nothing_that_is_saved_meanwhile` in `cli/tests/sparql/moves.rs`.

**Cost.** `MOVE` reads its source twice, and its batch has a row for each deletion. If batches wait, there is one more run. A request that clears after copying
starts a run even with `wait=false`, and is a 503 if that fails or if 20 tries all meet another change.
