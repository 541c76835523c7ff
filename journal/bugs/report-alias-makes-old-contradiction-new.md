# A further name made an old contradiction new

**Found by** the review of 0.4.

**How it showed.** `report-alias-makes-old-contradiction-new`: of 16 like drafts, some were refused. Under shapes with `--infer`, so was a draft that parted a clique.

**Cause.** Only the clique's representative, or its canonical name, was looked up in the earlier version.

**Fix.** See [What the gate takes for new](../what-is-new.md).

**Test.** `the_verdict_on_a_clique_does_not_depend_on_the_names_of_its_members` in `cli/tests/drafts/gate.rs`.
