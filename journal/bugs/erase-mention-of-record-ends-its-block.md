# A mere mention of a new record ended its block

**Found by** a review of 0.6.

**How it showed.** Another source's values for it came in.

**Cause.** A whole release took back the lesson of every term that it had.

**Fix.** Only `admin block --undo` ends a block. See [whose a node is](../whose-a-node-is.md).

**Test.** `what_a_release_shows_holds_where_its_sender_could_write_until_it_is_lifted` in `cli/tests/runs/erase_later.rs`.
