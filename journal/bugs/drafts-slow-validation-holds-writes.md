# A shape with `NOW()` made live writes wait for whole validations

**Found by** the review of 0.4.

**How it showed.** `drafts-slow-validation-holds-writes`: each try of a publication validated everything and was overtaken, until writes were held.

**Cause.** Such a query was taken to depend on anything.

**Fix.** A validation has one time, and a publication uses that for both closures and all its tries. So it follows the changes.

**Test.** `to_mend_one_violation_excuses_no_other_of_its_constraint` in `cli/tests/drafts/gate.rs` needs the one time, and `a_query_with_the_time_follows_changes` in `shacl/tests/suite/examples.rs`.
