# One wide query ended the nodes that held its subject

**How it showed.** `security-wide-query-memory`: a star of 900 OPTIONALs took 2.7 GiB of a node with 1 GiB, and then of the other copy's.

**Cause.** An owner counted the rows of a page, but not their width, nor the rows that each level of the star had in hand. Once the page
was full, every level added its own.

**Fix.** `query/owner/matching` counts the rows in hand too, and takes a step only if all its rows fit: four times the page that was asked
for, plus 256 KiB. Otherwise the binding goes back to the reader, whose sandbox does the rest.

**Tests.** `large::a_wide_star_is_matched_a_few_rows_at_a_time`. `a_wide_star_has_all_its_rows_though_no_page_holds_them` checks the answers.

**Cost.** A star of over a hundred patterns may take more round trips.
