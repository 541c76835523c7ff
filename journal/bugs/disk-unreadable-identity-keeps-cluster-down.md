# An unreadable identity or FORMAT kept a node from starting

**Found by** a review of 0.6. After a stop of the whole cluster, all nodes then waited for it.

**Cause.** Only wrong bytes led to the second copy, or counted as a torn file.

**Fix.** An unreadable identity is taken from its copy. If neither can be read, the node names the file and makes no new one. An unreadable `FORMAT` is written again, once the logs have been checked as for an earlier release.

**Test.** `a_node_starts_from_the_copy_of_an_unreadable_identity_but_makes_no_new_one`.
