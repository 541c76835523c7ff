# Deleting too large a regular expression failed every later run

**How it showed.** `engine-deleting-large-regex-fails` and `rules-deleted-pattern-fails-runs`: a pattern that no run had needed failed the run that deleted it, and all after that.
Adding such a pattern failed a night, but not a rebuild.

**Cause.** A join stopped the run at any row that was over a limit. That might be a row of the closure as it was, or one that the rest of the body would have dropped. A night's joins start
from the changed triple, so they made the test before the look-ups that had kept a build from it.

**Fix.** A join over triples that may be gone only drops such a row (`engine/operators/join/functions`). And a test that takes its pattern from the data, or has a `REPLACE`,
is made after all atoms have matched, whatever the join order (`engine/plan`).

**Test.** `limits::a_large_pattern_fails_no_run_unless_it_is_needed` in `conformance/tests/graphs`, in both languages. It fails without the fix.

**Found in review.** A recursive `.srl` rule's search for another reason reads the present closure, but also facts that are about to be retired. It could still fail a night that a rebuild
passed. It now drops such a row too. `limits::a_large_pattern_fails_no_search_for_another_reason` fails without that.

**Cost.** Those tests no longer narrow a join before its last atom. A `REGEX` or `string:matches` with a constant pattern still does.
