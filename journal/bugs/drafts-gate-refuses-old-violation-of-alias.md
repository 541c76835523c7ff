# The gate took the old violation of an alias for a new one

**Found by** an independent test of the clients and the gate, with `drafts-gate-refuses-old-violation-of-alias`. Under `--infer`, a draft got 409 although its report equalled that of the latest version.

**Cause.** To compare two versions, each term of a result is renamed to what its clique was called before. A `sh:targetNode` that is not its clique's canonical name is no term of the canonical form, and both reports have it as it is written.
It was renamed too, and then matched nothing.

**Fix.** Only canonical names are renamed. That costs one more look-up for each page of violations.

**Test.** `the_old_violation_of_a_target_that_is_an_alias_stops_no_draft`.

A test of this fix found the reverse: a target that was an alias only in the earlier version. That went with [the cause of both](shapes-that-name-an-alias-match-nothing.md).
