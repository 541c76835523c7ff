# A query that its own tasks crowd out (not mended)

One node of 512 MiB has 160 labels of 2 MiB each. `SELECT (GROUP_CONCAT(?o) AS ?all) { ?s ?p ?o }` can never fit, so it should get 422.
It got 503, "its process was killed", 4 times of 4.

The sandboxes share 64 MiB there, and one may have 48. The query's sandbox keeps 34 MiB after its trial, and is then spread over two tasks
at a time, which reach 24 MiB each. None passes its own limit, but together they pass the share, and the pool kills the largest.

**Tried and dropped:** the pool kills a query's own tasks in its place, since they can be run again. The query then lives, but two tasks
still run side by side, and are killed again and again until the query gives up: 503, 6 times of 6.

**Not tried:** answering 422 whenever one query's sandboxes alone pass the share. That depends on timing, so a query that fits at the next
try would be refused for good. A better mend is probably to run fewer of a query's tasks at once on a node that has killed one, or to have the
sandbox give back its trial's memory.
