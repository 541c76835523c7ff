# One blank node of a `SERVICE` became several

**Found by** the review of 0.4, with `service-splits-blank-node-between-requests`: 1,000 donors of one site were counted in five groups.

**Cause.** Rows go to the endpoint 200 at a time, and a label means something only within one answer.

| option | why not |
|---|---|
| Keep the endpoint's labels | Many endpoints number each answer's from 0, so different nodes would become one. |
| Refuse at the second answer with blank nodes | It refuses sound queries to small endpoints. |
| Fetch all solutions at the first such answer | A look-up of one class at a large endpoint would fetch all of its classes. |

**Fix.** At the second answer with blank nodes, all solutions are fetched, and serve the remaining rows. The first answer's rows have been passed on by then, so its nodes are found again in the whole:
both are sorted by what surrounds each node, and the pairing is checked to be one to one. If it is not, or the endpoint will not give all solutions, the query gets 424.
Variables that only the `SERVICE` mentions do not count, so a path through a restriction costs nothing more. The three other options were not built.

**Cost.** A query that selects blank nodes for over 200 rows of a very large endpoint is now refused.

**Test.** `service::a_blank_node_of_a_service_is_one_node_for_all_rows`.

**After an independent test.** Two visits that look alike, each with two samples, got 424, since ties were broken by the samples' labels. The node that is in more rows now decides first.
The pairing is still a heuristic, which may refuse a sound query but cannot answer wrongly. A pattern with both blank nodes and `NOW()` gives two different answers, and is refused.
