# A plain file added a result to an erased person's visit

**Found by** a review of 0.6.

**How it showed.** It was saved, and no erasure could find it.

**Cause.** Edits followed no path.

**Fix.** An edit is judged as a release is, and refused wherever that would lose or block anything. See [whose a node is](../whose-a-node-is.md).

**Test.** `a_path_goes_on_through_aliases_and_literals_in_releases_and_in_edits` in `cli/tests/runs/erase_unsettled.rs`.
