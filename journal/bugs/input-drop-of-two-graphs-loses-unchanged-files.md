# A job that dropped several graphs published them empty

**Found by** an independent test of `ingest`.

**How it showed.** Without tokens, an unchanged file was passed over after `DROP ALL`, two `DROP`s in one update, or any `DROP` under a file of quads. A new release left an import empty that a curator had dropped. And after a purge, an unrelated `CLEAR DEFAULT` had a file refused.

**Cause.** A file was due only if there was evidence that its own job had emptied the graph.

**Fix.** It is due in each graph that has been reset. See [repeating a file](../repeating-a-file.md#a-step-of-the-job-or-an-edit).

**Test.** `a_file_takes_effect_once_in_each_graph_until_that_is_reset`, against a model; the last two in `cli/tests/drafts/repeats.rs`; `an_import_whose_graph_was_dropped_comes_back_with_the_next_release`.

**Cost.** Two more requests for each unchanged file that has been edited.
