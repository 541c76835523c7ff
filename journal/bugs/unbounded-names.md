# Reports, exports and lists of graphs held any number of terms

**How it showed.** `security-report-kills-leaders`: after one batch with long predicates, or one clique of long names, each leader in turn ran out of
memory. `security-graphs-memory`: so did `/graphs` and `/explain` with long names of graphs. `security-clique-export-memory`: so did an expanded export.

**Cause.** These run in the node's own process, and `Closure::names` had no bound there. Nor had a clique, the counts of all predicates, or the
names of the graphs in the search for a leaf's batch.

**Fix.** Such a read gets a `Closure` that fails rather than hold more than its part (`holding_at_most`). The reads now seldom meet that limit:
- A report goes through the predicates a page at a time (`query/report/predicates`), and names everything in portions. It shortens the example in `layers` too.
  If it does meet the limit, or a bug, it is left without `changes`, and no leader tries again.
- An export or a patch takes a clique that does not fit in portions.
- A page of graphs ends at 1 MiB of names. The search for a batch knows a graph with a long name by its SHA-256.

**Tests.** In `large`: `a_report_names_long_predicates_a_few_at_a_time`, `a_report_that_cannot_be_made_is_given_up`,
`a_large_clique_is_reported_and_exported_in_portions` and `graphs_with_long_names_come_in_short_pages`. `predicates_are_compared_across_pages`, `pages_that_end_early_still_list_every_graph` and
`cliques_that_are_not_held_whole_give_the_same_lines` check the answers. Beside busy processes two of the first four did not get their reports in two minutes, so they
now wait for as long as the node works on them.

**Cost.** The requests for a report's counts have changed between nodes. A report takes some more round trips. A clique of over 21 MiB (at 1 GiB; 64 MiB at 12 GiB)
is read again for each triple that names it. A proof or a list of mentions with more text than that gets 422.
