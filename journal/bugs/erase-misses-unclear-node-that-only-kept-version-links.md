# An erasure missed an unclear node that only a kept version linked

**Found by** an independent test of the first mends of 0.6.

**How it showed.** The ward had dropped a patient and the link from his visit, to which no path led. `erase --unclear erase` said "erased", and left the visit's result.

**Cause.** Kept versions were always asked as if the answer were `keep`.

**Fix.** They list their unclear nodes, which are then [looked for in the other places](../judging-rows-as-they-hold.md#unclear-nodes-of-kept-versions).

**Test.** `a_node_that_only_a_kept_version_links_by_no_path_is_asked_about_unless_it_is_anothers_now` in `cli/tests/runs/erase_since.rs`, and the letters of the random hospitals.
