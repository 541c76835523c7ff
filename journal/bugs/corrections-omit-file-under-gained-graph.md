# A plain file under a gained graph was in no list

**Found by** a review of 0.6.

**How it showed.** A source of quads took over a graph that a plain file had filled. The file's stale values stayed beside the new ones, and `corrections` was empty.

**Cause.** The list passed over all plain files, as if a release always ended those.

**Fix.** It reads those that may reach a graph which a source has gained without ending its edits. They can be retired until a purge.

**Test.** `a_plain_file_is_a_correction_once_a_source_of_quads_has_gained_its_graph`.
