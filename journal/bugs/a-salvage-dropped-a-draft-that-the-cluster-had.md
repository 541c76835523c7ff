# The runbook for lost history failed if the draft had other changes

**Found** by an independent test of the runbooks. The node that the alarm named had a draft's lost change, but not the chunk of a later one. `salvage --partial` left the whole draft out, and the restore was refused.

**Cause.** Part of a draft is of no use to a new cluster. It is to the cluster that has the rest.

**Fix.** A change without a good copy is left out if the cluster that has gone on has it. The draft is then marked as partial, and only that cluster takes it.

**Test.** `a_drafts_lost_change_is_salvaged_from_a_node_that_lacks_the_chunks_of_its_other_changes` (drafts).

**Cost.** One field in a backup.
