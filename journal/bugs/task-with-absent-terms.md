# A task panicked if the closure lacked all its terms

**Shown by** `query-task-panics-on-absent-values`: a heavy query got 503 for good.

**Cause.** `take_narrow_start` moved patterns to an earlier stage, but left their variables among those that the rest may count.

**Fix.** It keeps only those that the remaining patterns have.

**Test.** `a_task_may_have_only_terms_that_the_closure_lacks`.
