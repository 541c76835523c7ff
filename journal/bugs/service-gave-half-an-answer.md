# SERVICE gave half an answer, or lost its base

Found by the review of 0.4.

**`service-silent-gives-half-an-answer`.** Each request of 200 rows passed over its own failure, so some rows were joined and others not. Now the first request to an endpoint decides for the pattern.
If it fails, no more are sent. If it succeeds, a later failure fails the query with 424. Holding all rows back until the last request would have kept `SILENT` silent, but no join could then exceed the query's memory.
Test: `a_silent_service_counts_for_all_rows_or_for_none`.

**`service-pattern-loses-its-base`.** Written IRIs were made absolute, but `IRI()` resolved against the endpoint's base. A pattern that calls it is now sent with `BASE`.
Test: `a_service_resolves_iris_against_the_base_of_the_query`.

**`service-in-exists-misses-the-row`**, from an independent test of the clients. A `FILTER` in a `SERVICE` in a `NOT EXISTS` did not see the tested row, so an update deleted what it should have kept.
The pattern is sent as text, and its solutions are joined. Where that is not the same as putting the row's values in, the query is now refused, with the advice to move the filter out.
Putting them in would take a request for each row, and a rewriting of the text. Test: `a_service_within_exists_is_refused_if_it_would_miss_the_tested_row`.
