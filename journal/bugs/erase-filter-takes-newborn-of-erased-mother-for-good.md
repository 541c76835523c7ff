# A new patient whom a stored answer had taken stayed out for good

**Found by** an independent test of [the new filter](../whose-a-node-is.md).

**How it showed.** Later nights had his own visits, and passed without him.

**Cause.** He was blocked like a record that a path had led to, so a path that began at him raised no doubt.

**Fix.** The filter records that no path has led to such a node, and a path that begins at it refuses the release. Until then he is still left out, as `--unclear erase` asks.

**Test.** `a_node_that_a_stored_answer_has_taken_stops_the_release_in_which_a_path_begins_at_it` in `cli/tests/runs/erase_unsettled.rs`.
