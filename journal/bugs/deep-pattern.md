# A deeply nested regular expression matched nothing

**Shown by** `rules-deep-pattern-matches-nothing`. `REGEX` had it too, in rules and queries, and so had a count of repetitions beyond 32 bits.

**Cause.** The library reports the limits of its parser as errors of syntax, and an invalid pattern matches nothing.

**Fix.** Those count as too large (`expression/limited`, `parse`), so the run or the query fails and quotes the pattern.

**Tests.** `limits::a_pattern_that_is_too_deep_or_repeats_too_often_fails_the_run` and `a_pattern_that_is_too_deep_is_over_a_limit_even_without_limits`.
