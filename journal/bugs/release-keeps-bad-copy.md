# Giving up copies kept only the bad one

**How it showed.** `storage-release-keeps-only-bad-copy`: after `admin copies --batch 1`, the two good copies were deleted and the corrupt
one kept.

**Cause.** Copies were given up on the catalog's word, which is as old as the last scrub. That was so in three places: repair, the
collection of a copy that is not on record, and the removal of a node.

**Fix.** Repair and collection first have all the other holders that are up read their copies (`node/files/release`). A node is removed only
once its chunks have been given up in that way; if it is down, another holder does so for it.

**Tests.** `fewer_copies_never_leave_only_a_bad_one`, `a_node_is_not_removed_while_it_has_the_only_good_copies` and
`a_copy_that_is_not_on_record_stays_while_those_that_are_have_gone_bad` in `cli/tests/storage/last_copies.rs`.

**Cost.** Moving a segment reads its other copies once, and moving a chunk twice. `admin remove` takes that much longer, also for a dead
node.

**Found in review.** Two holders could each go on the word of the other, if a third came up in between with a copy that nobody had read. The new
command `ReleaseChecked` names those that were read, and the catalog counts only them
(`two_holders_do_not_both_give_up_a_copy_on_the_word_of_the_other`). And the check read the page cache. It now
[reads the disk](scrub-reads-the-cache.md).
