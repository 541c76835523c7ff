# A lost setting overruled a later one, if the clock had gone back

**Found** by the review of 0.4 (K6). A virtual machine went back with its clock. The operator then set `keep-versions 7`, and the restore of the lost history put the earlier 3 in its place, with exit 0.
Grants, revocations and shapes went the same way.

**Cause.** A change had only a number that followed the time. So a restore could not tell a change that had replaced the cluster's from one that never knew of it.

**Fix** (`catalog/rivals`). Each change of a setting or of the shapes has a version vector, with one entry for each stretch between recoveries in which it was changed.
A lost change replaces the cluster's if it knew of that one. Otherwise it goes before the cluster's, as lost batches do. If the clocks say the opposite, the restore stops and asks.
It also asks between the rules of two lost forks, and when a salvage of both sides has had to choose (`ingest/salvage/rivals`).

To set the value that a setting already has now counts once after each recovery, as it did for rules. And what an operator has set in a new cluster now stays for every kind of setting, as the manual said; the code did that only for numbers.

To let the cluster's change always win needs no question. But the side that is restored may be the later one, as when a group that went on from old disks gives way, and its revocation would then be dropped in silence.
To ask about all rivals would stop the common case too, in which the clocks and the order of the fork agree. Two changes that release 0.4 made have no vectors, and still go by their numbers.

**Tests.** `cli/tests/backup/rivals.rs`, and `a_setting_is_the_clusters_if_it_has_changed_that_since_the_fork_whatever_the_clocks_say` (catalog).
One story of `after_restores_the_rules_are_those_that_were_set_last` had let the clocks decide. It now expects the refusal, and both answers.

**Cost.** 16 bytes for a setting, and as many more for each full stop after which it is changed.
