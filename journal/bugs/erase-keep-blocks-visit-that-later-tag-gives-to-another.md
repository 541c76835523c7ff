# `--unclear keep` blocked a visit that a later tag gave to another patient

**Found by** an independent test of [the new search](../one-set-through-all-places.md).

**How it showed.** One tag filed Ann's visit under Ben, the next had it right, and today's dump lacked it. Erasing Ben with `--unclear keep` blocked the visit, so its late result was left out.

**Cause.** A node that is shared in a tag was spared only there. The other tag still gave it to the filter.

**Fix.** It is spared everywhere, unless today's places link it to the person.

**Test.** `a_visit_that_is_kept_for_somebody_else_in_one_tag_is_not_blocked_by_another` in `cli/tests/runs/erase_places.rs`.
