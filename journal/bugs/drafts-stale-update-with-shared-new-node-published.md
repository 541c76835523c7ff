# A stale update was published if its solutions shared a drawn value

**Found by** an independent test of drafts.

**How it showed.** An update drew one pseudonym for each donor, and joined her samples to it. A live edit moved a sample to another donor. The draft was published with the wrong pseudonym.

**Cause.** The [digest](../trying-updates-again.md) had each solution by itself, and so not which of them shared a value.

**Fix.** Where a drawn value goes into a join, the digest has the whole solution that it was drawn for. To group by the values themselves would take memory, and would refuse updates whose lots coincide by chance.
An independent test showed that a joined solution hides what was unbound at the draw, and which arm of a `UNION` drew. Such updates have no digest, and take `--if-match` after a live change.

**Cost.** Such an update is also refused if only a variable of that solution has changed that the template does not use.

**Test.** `a_value_that_is_drawn_for_several_solutions_is_published_only_for_the_same_ones` in `cli/tests/drafts/updates.rs`.
