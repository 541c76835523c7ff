# Three small faults of queries

Each was a lead without a script, the first from the review of 0.4 (L13), the others from an independent test of the fixes to queries.

| how it showed | cause | fix | test |
|---|---|---|---|
| `IRI("b")` was unbound in Python's own process, but had a value on a cluster. | Only the HTTP server gave queries a base. | Both use the one in the query crate. | `test_a_relative_iri_has_the_base_that_it_has_on_a_cluster` |
| Two `SERVICE` clauses joined on blank nodes if they were written alike, and not if they differed by a dot. | What an endpoint had answered was kept under the clause's text. | It is kept under the clause's place in the query. | `service::a_blank_node_of_a_service_is_one_node_for_all_rows` |
| `ASK {…} HAVING EXISTS {…} (COUNT(*) > 1)` got 400. | The braces of the `EXISTS` were taken for the query's pattern. | The pattern ends before any `EXISTS`. | `standard::every_form_of_query_may_have_aggregates` |

The short form `CONSTRUCT WHERE {…} GROUP BY …` was [mended later](query-short-construct-with-groups.md).
