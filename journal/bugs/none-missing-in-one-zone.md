# No copies were missing while one zone had both

**Found** by the review of 0.4, with `zones-none-missing-with-both-copies-in-one`. After the nodes were given zones, the status was clean at once, and losing a zone destroyed a tag.

**Cause.** Zones counted for chunks, and only machines for segments.

**Fix.** One test, `are_enough`, now serves both: for the status, for giving up a copy, and for repair. A node of another zone stands in if no new home fetches the segment. A checkpoint still needs only machines, or a run that has left a slow zone out could never save one.

**Test.** `a_segment_in_one_zone_is_short_of_copies_and_another_zone_is_first_in_line`, in `catalog/tests/refusals.rs`.
