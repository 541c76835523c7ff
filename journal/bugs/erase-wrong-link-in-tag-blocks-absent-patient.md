# A wrong link in a tag blocked a patient who was away

**Found by** a review of 0.6.

**How it showed.** Under `--unclear keep` too, every later dump lost him.

**Cause.** What only a tag showed was told by the triples that it added today, and he had none.

**Fix.** It is told by nodes, and the doubted ones are spared in every place. See [one set through all places](../one-set-through-all-places.md).

**Test.** `a_wrong_key_in_a_tag_blocks_nobody_who_is_away` in `cli/tests/runs/erase_places.rs`.
