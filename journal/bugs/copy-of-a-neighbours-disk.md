# A member on a copy of its neighbour's disk was never accepted

**Showed as** `consensus-neighbours-identity`. At the neighbour's next restart it took that one's place.

**Cause.** The catalog knows a node by its disk first, and a node never drew a new name for its disk.

**Fix** (`consensus/member`). Before it joins, a node checks whether it is at one member's address while another process answers with its disk at that disk's address. If so it draws a new name and
[starts afresh](processes-outlived-their-history.md). It then counts as the member at its address, with a replaced disk.

**Test.** `a_member_on_a_copy_of_its_neighbours_disk_takes_its_own_place` (storage).

**Cost.** One more call before each joining. If the neighbour is down when the copy starts, that looks exactly like the neighbour having moved, and is taken so.

## If the copy starts first
**Showed as** `consensus-copy-starts-before-its-original`: the original was turned away until the copy was stopped, since nothing undid the supposed move.

**Fix.** A process that is refused because its disk is in use proposes `Reclaim`. The catalog grants that if the process is at an address that a member has left, and its disk
is on record at the address of another member. It has the effect of the copy's falling silent, followed by the original's joining. The copy then finds the original running, as above.
A disk that is left behind after a move to a free address is still refused. This is a new command, so that a `Join` in a log of 0.2 keeps its effect.

**Tests.** `a_member_gets_its_place_back_from_a_copy_of_its_disk_that_started_first` (storage), and two rows of `what_would_break_a_promise_is_refused_and_changes_nothing`.

**They took turns.** Found in the review. While the copy could not call the original, it joined again before that was up, and the original reclaimed its place again every 4 s.
Now a process at another member's address that has once had the place, and has lost it to one with its disk, draws a new name without asking
(`a_copy_that_has_lost_its_neighbours_place_takes_its_own_even_if_it_cannot_reach_the_original`).

An original that nobody could call displaced a copy that was working, again and again, although it could never be up. `a_node_whose_place_was_taken_by_a_copy_of_its_disk_joins_again`
(consensus) failed for that. The leader now turns it away until it can call it.

Nothing tells this scene from a true move to a dead member's address, after which the old disk is started again. The end is the same, and as harmless: the old disk checks its files
and catches up before it counts or votes, and the moved node goes on as that member, and offers the chunks that only it has.

**Cost.** A new command, and one more refused proposal for each try of a true clone. What the copy was sent meanwhile is copied again.
