# One wide query ended the nodes that held its subject

**How it showed.** `security-wide-query-memory`: a star of 900 OPTIONALs took 2.7 GiB of a node with 1 GiB, and then of the other copy's.

**Cause.** An owner counted the rows of a page, but not their width, nor the rows that each level of the star had in hand. Once the page
was full, every level added its own.

**Fix.** `query/owner/matching` counts the rows in hand too, and takes a step only if all its rows fit: four times the page that was asked
for, plus 256 KiB. Otherwise the binding goes back to the reader, whose sandbox does the rest.

**Tests.** `large::a_wide_star_is_matched_a_few_rows_at_a_time`. `a_wide_star_has_all_its_rows_though_no_page_holds_them` checks the answers.

**Cost.** A star of over a hundred patterns may take more round trips.

## Two more of the kind
Trying to break this found two other requests that took a node with 1 GiB past 1.5 GiB.
- Twenty queries for the graphs of a triple that 3 million hold. A page never parted the quads of one triple. Now it does, unless the query lists the graphs.
  The request between nodes has changed. Test: `the_graphs_of_one_triple_come_in_pages`.
- Forty queries for three literals of 15 MB. One row's terms were fetched without a bound, by a query that still counted as a look-up. Now such a fetch makes
  the query heavy first, and costs one more round trip. Test: `large::queries_for_long_terms_wait_their_turn`.

That test failed about one run in five on a busy machine. It counted the node's memory twice whenever it looked at a sandbox that had not yet started its program, and so
still shared that memory. Such a child now counts as nothing. The limit is the same.

The test still came near that limit, with 230 to 450 MiB of 512. Before a query became heavy, its owner unpacked each long term only to find that it did not
fit the reply, for all look-ups at once. Now it adds up the lengths of the symbols first, and the peak is about half. It still reads the packed term.
Test: `a_term_is_unpacked_only_if_it_may_fit`.
