# A query that its own tasks crowd out

One node of 512 MiB has 160 labels of 2 MiB each. `SELECT (GROUP_CONCAT(?o) AS ?all) { ?s ?p ?o }` can never fit, so it should get 422.
It got 503, "its process was killed", 4 times of 4.

The sandboxes share 64 MiB there, and one may have 48. The query's sandbox keeps 34 MiB after its trial, and is then spread over two tasks
at a time, which reach 24 MiB each. None passes its own limit, but together they pass the share, and the pool kills the largest.

**Tried and dropped:** the pool kills a query's own tasks in its place, since they can be run again. The query then lives, but two tasks
still run side by side, and are killed again and again until the query gives up: 503, 6 times of 6.

**Not tried:** answering 422 whenever one query's sandboxes alone pass the share. That depends on timing, so a query that fits at the next
try would be refused for good.

**Cause.** Watching the sandboxes every 50 ms showed the query's at 34 MiB without a change, for as long as its tasks ran. Its trial had freed that memory. But the allocator gives
memory back after its delay only when it is next called, and a query that waits for tasks does not call it. The second task came from the query's own slot, which the node's limit of one did not count.

**Fix.** If the sandboxes share less than 128 MiB, their allocator keeps nothing, and on the node that was asked a query has only its own slot. To collect once after the trial
would cost less, but takes unsafe code. The two halves were not tried apart. A first version went by the room of one task, which would also have slowed large nodes with many workers.

| on those labels | before | after |
|---|---|---|
| `GROUP_CONCAT`, 4 times; with `DISTINCT` and `GROUP BY`, twice; `ORDER BY`, twice | 503 | 422 |
| `COUNT(DISTINCT UCASE(?o))`, twice | 503 | **the right answer** |
| `MAX`, twice | the right answer | the same |

So it had not been only a wrong status: a query that fits never got its answer.

**Test.** `long_labels_are_searched_and_audited_a_few_at_a_time`.

**Cost.** On such a node, more page faults and one task at a time in place of two. That was not timed.
