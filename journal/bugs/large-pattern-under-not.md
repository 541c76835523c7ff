# Too large a pattern in a `NOT` failed runs that did not need it

**Shown by** `rules-large-pattern-under-not-fails`. A `GROUP` had it too.

**Cause.** Such a body is worked out for all values, apart from the body around it.

**Fix.** There a row that is over a limit is only dropped. A join of both bodies evaluates it once more, and that one stops the run (`engine/plan/upper/lowering/nested`).
In a rule with such an expression, the triple patterns that are written later are moved before it. Reading a demand would have been less work, but that of a recursive rule
never loses a row, so a night could have failed where a rebuild passed.

**Test.** `limits::a_large_pattern_inside_braces_fails_no_run_unless_it_is_needed`. The random histories of the upper layer also passed once with every expression treated so.

**Cost.** One more join and one more stored relation for a `NOT` or a `GROUP` that has a `REPLACE`, or a pattern from the data.
