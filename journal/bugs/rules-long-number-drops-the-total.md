# A number of over 1,100 digits dropped a rule's solution in silence

**Found by** the review of 0.4, with `rules-long-number-drops-the-total`: a version was published without its sum.

**Cause.** In a rule this limit was a plain error. [That was on purpose](searches-times-and-numbers.md): an expression that can fail a run is evaluated last, so that the order of joins does not decide whether it fails, and that would slow all arithmetic.

**Fix.** The run fails, for `SUM` and for every operator, and the expression stays where the planner puts it. So a run may fail for a number that a later pattern would have ruled out.
A needless failure that names its cause is better than a missing fact, and such numbers are rare. A rule that doubles a number for ever used to stop in silence at 1,100 digits, and now fails too.
Evaluating arithmetic last was not built. The cost is one check for each group that has no result.

**Test.** `cases::a_number_that_is_too_long_to_compute_with_fails_the_run` in the tests of `.srl` rules.

**What it caused.** An independent test showed the needless failure where it hurts: every night had passed, and the rebuild of a purge failed. That is [mended too](rules-long-number-fails-only-the-purge.md).
