# An erasure took a discharged patient by a corrected link

**Found by** an independent test of [the new search](../one-set-through-all-places.md).

**How it showed.** One dump merged two patients, the next had them apart, and the third had neither. Erasing one exited with 0, took the other's rows from a tag, and blocked him.

**Cause.** An alias that only earlier versions show was doubted only if today's places had it, or the person. Their absence was read as proof that the link was right.

**Fix.** Such an alias is always unclear. Looking for a later version that has both apart was not chosen: that version may have had no tag, and be gone.
The cost is one question when a discharged person had a true alias.

**Test.** `an_old_alias_is_unclear_although_both_people_are_gone` in `cli/tests/runs/erase_places.rs`.
