# A deletion listed a hub's links in every round

**Found by** a test of 0.6 at 12 billion triples. In its small form, 60 paths lose a class and end at a freezer with 20,000 boxes. The night did 115 times as much work as the freezer has links.

**Cause.** A spared fact is a suspect again whenever it loses any reason, and nothing remembered what its last search had cost.

**Fix.** A suspect that a dear search has spared is put off until nothing else is left to retire (`engine/maintain/deletion/dear`). See [the decision](../dear-searches.md).

**Tests.** `a_hub_that_loses_a_reason_in_every_round_is_not_searched_in_each` counts the work, and `a_suspect_that_was_put_off_is_retired_in_the_end` holds the closure against a rebuild.
Both are in `engine/tests/deletion_costs.rs`. Two thirds of the cramped settings of the random histories take nearly every search, or many, for dear.
