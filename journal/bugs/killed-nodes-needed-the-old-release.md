# Nodes of 0.4 that were killed could not be upgraded

**Found** in the review of the upgrade. If several nodes, or the only one, had been killed, or their disks were snapshots, each needed a start and a stop under 0.4.

**Cause.** Such a log ends in commands, and only the state machine that wrote it knows which were refused.

**Fix.** `legacy/fourth` is a frozen copy of that state machine, made by script from 80cea84b [as the first one was](../catalog-format.md#the-tail-of-an-old-log). Every log of 0.4 goes through it, and is stored again as a snapshot.
That replaces the code that kept such a directory in format 14 while the node caught up from the others.

To replay with today's state machine and check against the history files was rejected: a command that is now refused shifts the ids of all later jobs, which name files.

**Test.** `nothing_is_missing_if_all_its_nodes_were_killed`. Once, 85 directories on which 0.4 had been killed amid restores, drafts and purges were folded both by 0.4 and by the copy. They agreed in their revisions, and in their counts of jobs, batches and runs.

**Cost.** Some 7,000 frozen lines, which depend on no other crate and so compile beside the rest. They can go with format 14.

**Undone in 0.6.** See [one frozen state machine](../one-frozen-state-machine.md).
