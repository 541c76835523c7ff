# A purge kept a conclusion that an addition took away meanwhile

**Found by** an independent test of the fixes to purges. Under `.srl` rules an opt-out came during a purge. The purge's version lacked the donor's card, but its changes still served it.

**Cause.** An earlier fix gave such rules a [stand-in](../erasure-and-followers.md), which has the conclusion. Without followers it stayed on the disks too, if the addition came late in the rebuild: a fact that is retired stays in its segment.

**Fix** (`catalog/purge_step`). A purge publishes no closure in which a fact was retired. It rebuilds, and additions now wait as patches do, so that happens once.
If there are followers or datasets, its run first publishes the additions as an ordinary version, from which they read the deletion. The run keeps its number, so clients go on waiting for it, and the reports stay in order.

An independent test found three holes in this, which are mended:
- A rebuild that began anew, as after a withdrawal, kept its stand-in and took the additions in at once, so nothing was retired. It now makes its stand-in again. A deletion that turns into a rebuild counts as retiring.
- A second request for the purge made the additions earlier than it, but gave them no version first. Followers got 410.
- Only the last step before the purge kept its additions, so a hidden opt-out could cost a dataset's reader its patch. Now all steps do that the purge let go ahead.

| not chosen | why |
|---|---|
| Refuse additions during every purge under `.srl` rules | Most take nothing away. |
| Drop the stand-in once followers have read | The purge's own segments would still have the fact. |
| Leave the additions to the next version | An acknowledged batch is in the next version. |

**Test.** `a_purge_erases_what_an_addition_takes_away_meanwhile_and_followers_go_on` searches the disks, with followers and without. `a_purge_hides_no_lost_conclusion_behind_its_stand_in` and `a_purge_that_gives_way_twice_keeps_both_steps_unless_the_later_deletes` show the holes. The catalog's simulation now takes this path too.

**Cost.** Such a purge takes two rebuilds, and additions get 503 during the second. Under a rule that counts what is being added, that is every purge beside a writer.
