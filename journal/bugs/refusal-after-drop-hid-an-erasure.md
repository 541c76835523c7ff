# A refusal advised `--again`, which brought an erased person back

**Found by** an independent test of `ingest`, with `input-refusal-after-drop-hides-erasure`.

**Cause.** The refusal of a file whose graph had been dropped came before the one that speaks of erasures. **Fix.** It now says both.

**Test.** The end of `repeats::a_graph_that_the_job_has_emptied_is_filled_again_and_one_that_a_curator_has_emptied_is_not`.
