# A member on a copy of its neighbour's disk was never accepted

**Showed as** `consensus-neighbours-identity`. At the neighbour's next restart it took that one's place.

**Cause.** The catalog knows a node by its disk first, and a node never drew a new name for its disk.

**Fix** (`consensus/member`). Before it joins, a node checks whether it is at one member's address while another process answers with its disk at that disk's address. If so it draws a new name and
[starts afresh](processes-outlived-their-history.md). It then counts as the member at its address, with a replaced disk.

**Test.** `a_member_on_a_copy_of_its_neighbours_disk_takes_its_own_place` (storage).

**Cost.** One more call before each joining. If the neighbour is down when the copy starts, that looks exactly like the neighbour having moved, and is taken so. The original is then turned away until the copy is stopped: `consensus-copy-starts-before-its-original` is still open.
