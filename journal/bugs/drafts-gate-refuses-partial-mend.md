# The gate refused a draft that lessened a violation

**Found by** an independent test of the fixes to drafts.

**How it showed.** `drafts-gate-refuses-partial-mend`: a query selected a count of donors, which fell from 3 to 2. With a `UUID()` selected, every old result was new.

**Cause.** All of a solution is [part of its result](../what-is-new.md).

**Fix.** Values of chance no longer are. A count still is, so the script still fails: the gate cannot tell which way is worse, and to ignore counts would let a study enrol a second person who has refused.

**Test.** `to_mend_one_violation_excuses_no_other_of_its_constraint` in `cli/tests/drafts/gate.rs`, and `known_issues/drafts-gate-refuses-partial-mend.py`.
