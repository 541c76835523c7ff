# A member on the disk of a removed node never became ready

**Found** by an independent test of the operator's tasks. The manual allows "a copy of another node's" disk as a replacement.

**Cause.** The catalog turns a removed disk away by its name, wherever it appears.

**Fix** (`consensus/member`). At the address of a member, such a disk takes a new name, as the copy of a running neighbour's does. At any other address it is still turned away.

**Test.** `afresh::the_disk_of_a_removed_node_serves_a_member_but_not_that_node`.

**Cost.** None.
