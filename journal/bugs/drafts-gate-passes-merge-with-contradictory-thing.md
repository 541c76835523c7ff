# A sound patient could be merged with a contradictory record

**Found by** the review of 0.4.

**How it showed.** `drafts-gate-passes-merge-with-contradictory-thing`: the drafts were published, and the patients were contradictory.

**Cause.** Only the clique's representative was looked up in the earlier version.

**Fix.** Every member is. See [What the gate takes for new](../what-is-new.md).

**Test.** `the_verdict_on_a_clique_does_not_depend_on_the_names_of_its_members` in `cli/tests/drafts/gate.rs`.
