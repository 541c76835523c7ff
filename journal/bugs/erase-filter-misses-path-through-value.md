# The filter followed no path through a literal

**Found by** a review of 0.6.

**How it showed.** New tests with the person's record number came in.

**Cause.** Only IRIs became waypoints.

**Fix.** Literals do too. See [whose a node is](../whose-a-node-is.md).

**Test.** `a_path_goes_on_through_aliases_and_literals_in_releases_and_in_edits` in `cli/tests/runs/erase_unsettled.rs`.
