# Two kinds of sound query got 400

**Found by** the review of 0.4, with `query-sound-queries-are-refused`.

**Groups in `ASK`, `CONSTRUCT` and `DESCRIBE`.** The parser treats these as `SELECT *`, which may have no groups, and opens no list of aggregates for them. It is now given their pattern and modifiers as a subquery,
whose selection is then widened to the keys. The short form `CONSTRUCT WHERE` cannot hold a subquery, so it took groups [only later](query-short-construct-with-groups.md). Test: `standard::every_form_of_query_may_have_aggregates`.

**A search after a path and a `;`.** The parser writes a list's triples before those of its subject, so the path stood between the search and its arguments. Triples that only paths part from a search are now gathered with it.
Test: `standard::a_search_may_share_its_subject_with_a_path`.
