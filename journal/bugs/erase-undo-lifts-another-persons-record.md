# Lifting one block let another person's record in

**Found by** a review of 0.6.

**How it showed.** Two people had been erased in one command.

**Cause.** The command filed the aliases of unclear nodes under its first term.

**Fix.** Each finding has its owner. See [one set through all places](../one-set-through-all-places.md).

**Test.** `each_record_is_filed_under_its_own_person` in `cli/tests/runs/erase_places.rs`.
