# A purge with a tag stopped all versions beside a node without inodes

**Found by** a review of 0.6. The same node was asked to clean the tag's closure each second, for good.

**Cause.** After a failure only the nodes that were cut off, or short of bytes, were left out.

**Fix.** So are those that have failed, and a worker passes over a keeper that cannot take its segment. See [shared-steps.md](../shared-steps.md).

**Test.** `a_tag_is_cleaned_without_the_holder_that_has_no_inodes` in `crates/cli/tests/storage/one_bad_node.rs`.
