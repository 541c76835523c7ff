# An edit gave an erased record an alias

**Found by** a review of 0.6.

**How it showed.** Its values were back under the other name.

**Cause.** Edits were stopped only by a record as their subject.

**Fix.** An edit is judged as a release is. See [whose a node is](../whose-a-node-is.md).

**Test.** `a_path_goes_on_through_aliases_and_literals_in_releases_and_in_edits` in `cli/tests/runs/erase_unsettled.rs`.
