# An unprotected release blocked edits of a protected graph

**Found by** a review of 0.6.

**How it showed.** A withdrawal of consent got 400.

**Cause.** Protection was tested only for releases.

**Fix.** Each list has a scope, which holds for each row of any write. See [whose a node is](../whose-a-node-is.md).

**Test.** `what_a_release_shows_holds_where_its_sender_could_write_until_it_is_lifted` in `cli/tests/runs/erase_later.rs`. The script was adapted to allow the refusal, with the same check.
