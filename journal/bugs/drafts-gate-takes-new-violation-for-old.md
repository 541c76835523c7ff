# One old violation excused new ones

**Found by** the review of 0.4.

**How it showed.** `drafts-gate-takes-new-violation-for-old`: a study with one participant who had refused could enrol a second.

**Cause.** Results were compared as sets, and without the solution, the language or the other value.

**Fix.** See [What the gate takes for new](../what-is-new.md).

**Test.** `the_verdict_on_violations_is_that_of_two_whole_validations` and `to_mend_one_violation_excuses_no_other_of_its_constraint` in `cli/tests/drafts/gate.rs`.
