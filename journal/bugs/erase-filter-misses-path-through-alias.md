# The filter followed no path through an alias

**Found by** a review of 0.6.

**How it showed.** The results of an order that was the same as a visit came in.

**Cause.** Aliases were sought only after the paths had been followed.

**Fix.** One search follows both. See [whose a node is](../whose-a-node-is.md).

**Test.** `a_path_goes_on_through_aliases_and_literals_in_releases_and_in_edits` in `cli/tests/runs/erase_unsettled.rs`.
