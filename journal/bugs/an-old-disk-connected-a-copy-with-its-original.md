# The old disk of a removed voter let a copy take over its original

**Found** as a lead in a review of [the first fix](a-copy-replaced-its-original.md), and reproduced. Two of five voters are removed, and a copy of the cluster gets the address of one. The other is started again on its old disk. Production then followed the copy, and had its batch.

**Cause.** That disk still lists the address as a member's, and anyone answered the first site's probe for a member. Both then took on each other's site, and the old node passed the copy's on to its seeds.

**Fix** (`consensus/site`). Only a leader knows who is a member, so only its heartbeats keep that right. A probe has it only with a node whose disk remembers no site. And a process that has a site passes on no other, so an old node whose seeds are in both clusters connects them no more.

**Test.** `the_old_disk_of_a_removed_voter_does_not_connect_a_copy_with_its_original` (consensus).

**Limit.** A copy that is *first started* at an address which a running node of the original has as its seed is still taken for a node that has moved. Nothing tells the two apart.
