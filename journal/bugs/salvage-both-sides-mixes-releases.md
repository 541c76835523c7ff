# A salvage of both sides mixed two releases

**Found by** a review of 0.6.

**How it showed.** The source had rows of both.

**Cause.** The sides were ordered as if each release were whole.

**Fix.** The earlier side's releases come back withdrawn. If those are final, the restore is refused. See [What a restore may do to a source](../restoring-sources.md).

**Test.** `a_salvage_of_both_sides_gives_a_source_the_head_of_the_later` in `cli/tests/drafts/forked_sources.rs`.
