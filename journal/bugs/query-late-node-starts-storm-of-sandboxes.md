# A late node started a storm of sandboxes

**Found by** a measurement of small queries on nodes with a fifth of a core. The first seconds had answers of 2.6 s, and a node had up to 18 sandboxes for 10 queries a second.

**Cause.** A query that found no idle sandbox started one, every 10 ms. A start costs 8 ms of CPU, so a node that was short of it only got later.

**Fix.** [One starts at a time, and a slow start is followed by a pause](../four-lanes.md#figures).

**Test.** `no_sandbox_is_started_while_another_is_starting`.
