# One disk that was full for a moment cost the cluster its large changes

**Shown by** `promise-full-disk-drops-large-changes`. **Cause:** a node on whose disk old versions took more than was left had large steps dropped within a second, from every disk.

**Fix** (`read/versions/room`, `catalog/policy/room`). The node first asks the others how their disks stand.

| the disks that are short | large steps go |
|---|---|
| most | once that has lasted 30 s |
| fewer, but the rest are too few for the copies of a file | once that has lasted 10 minutes |
| fewer, and the rest will do | never for this reason. Batches and runs go to the other nodes, as with any full disk |

Versions that only readers keep still go at once, now by a command that leaves the steps alone. A run that would fill the disks still has the steps dropped at once.

To drop only that node's copies was the other way. But a partition is served only by a node that has all its segments, and old versions share segments with the latest.
So two full disks could have left a step without a server, and one would have left it with a single copy.

**Tests.** `large_changes_outlast_a_full_disk_that_the_others_can_do_without` and `large_changes_give_way_if_every_disk_stays_full` (sparql);
`changes_go_only_if_the_others_will_not_do_and_the_shortage_has_lasted` and `readers_give_way_to_a_short_disk_without_any_large_step` (catalog).

**Cost.** Availability: if disks fill all of a sudden, batches may get 503 for those 30 s, or for 10 minutes with one of three machines. A disk that is smaller than the rest may
stay full of old versions until they expire. There is a new command, and a new call, which a node that is short makes to each other every 5 s.
