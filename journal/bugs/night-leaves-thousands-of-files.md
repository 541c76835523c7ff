# A small night left thousands of files, and no node could open another

**How it showed.** `upper-night-exhausts-open-files`: under 200 rules, a night of 100 triples added 5,600 files to each node. All ran out of descriptors, also after a restart.

**Cause.** Each component of the upper layer that retired kept the segments so far apart from later ones, for good. So none was merged. A node then kept every segment of the version open.

**Fix.** Segments are kept apart only while the component retires, and the small ones are merged at the end of the pass (`engine/state/store`). A node keeps segments open
for at most half its limit of open files (`read/versions/owner`). With that, a cluster that 0.2 had left in this state starts, answers, and merges its files: from 5,789 to 144 on a node.

**Tests.** `a_night_under_many_rules_leaves_few_segments` in `engine/tests/upper_costs.rs` has 109 segments in a partition without the fix.
`upkeep::a_node_with_more_segments_than_it_may_open_still_answers` in `cli/tests/runs` gets no answer without the bound.

**Mended later.** A segment with over 30,000 blocks in a table, for which the node has no room, [takes a scratch file](tables-held-whole.md) too. So 64 segments with 3 million predicates used up a limit of 128,
and the node took no connection. It now keeps segments open for a quarter of the limit, and answers. The second test above counts them; one with such segments would be too large.

**Cost.** A node with more segments than that opens some again for each read.
