# The gate refused a draft that lessened a violation

**Found by** an independent test of the fixes to drafts.

**How it showed.** A query selected a count of donors, which fell from 3 to 2. With a `UUID()` selected, every old result was new.

**Cause.** All of a solution was [part of its result](../what-is-new.md).

**Fix.** Values of chance no longer are. We first thought that the gate cannot tell which way is worse for a count, and to ignore counts would let a study enrol a second person who has refused.
But the query says it: its `HAVING` or `FILTER` names a limit. A count or sum that lies between the old one and that limit is no new violation. A count of groups that nothing tests has the limit 0.
A number that is computed from a count, or tested in another way, is still new whenever it differs.
Our first fix excused a move towards any of a query's limits. An independent test then raised 3 donors to 8 under `n < ?least || n > ?most`. Now all tests must point the same way, or the gate refuses. It had also let one count excuse another of a different name.

**Test.** `a_count_that_comes_nearer_to_its_limit_is_no_new_violation` and `to_mend_one_violation_excuses_no_other_of_its_constraint` in `cli/tests/drafts/gate.rs`.
