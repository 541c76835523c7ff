# A used id passed for saved although its graph had been replaced

**How it showed.** `input-used-id-after-purge`: `ingest --id` exited 0 with "already saved", and the triples were not there.

**Cause.** Only the first batch of `undone-by` was looked at. After a purge that could be any replacement, and even before one it could be a later patch.

**Fix.** The command looks among all replacements for a later one of its graph, and refuses if there is one and the batch has been undone.

**Test.** `a_used_id_is_refused_once_its_graph_has_been_replaced` in `cli/tests/storage/ingest.rs`.

**Cost.** One more request when an id has been used.
