# `--undo` did not lift what a release had shown

**Found by** a review of 0.6.

**How it showed.** It exited with 0, and edits were refused as before.

**Cause.** Those lists were in the releases' records.

**Fix.** They are in the filter, and a new alias is never blocked unasked. See [whose a node is](../whose-a-node-is.md).

**Test.** `what_a_release_shows_holds_where_its_sender_could_write_until_it_is_lifted` in `cli/tests/runs/erase_later.rs`. The script was adapted to allow the refusal, with the same check.
