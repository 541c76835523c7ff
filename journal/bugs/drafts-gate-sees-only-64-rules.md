# The gate saw only 64 violated rules

**Found by** the review of 0.4.

**How it showed.** `drafts-gate-sees-only-64-rules`: with 300 violated studies, six drafts with new contradictions were published.

**Cause.** New facts were looked for only under the rules that had been counted.

**Fix.** They are looked for under all. See [What the gate takes for new](../what-is-new.md).

**Test.** `a_new_contradiction_is_found_among_any_number_of_old_ones` in `cli/tests/drafts/gate.rs`.
