# A disk or a caller decided which cluster a node was of

**Showed as**
- `consensus-disk-of-one-voter`, `consensus-disk-of-removed-first-node`, `consensus-lone-purge-undone`: a disk from before the cluster grew went on alone.
- `consensus-foreign-disk-silent-seeds`, `consensus-foreign-disk-leaderless-seeds`: a node served the cluster of a foreign disk.
- `consensus-foreign-seed-misleads-new-node`, `consensus-empty-node-joins-caller`: an empty node joined the wrong cluster.
- `consensus-sole-voter-heard-a-leader`: an only voter waited for no reason. It now waits for its seed, and says so.

**Cause.** Seeds counted for nothing after a while of silence, and knew no members without a leader. An empty node took the first cluster that it heard of.

**Fix** (`consensus/seeds`). A seed is in doubt if the catalog in question does not list it, and it is silent or of another cluster.
- No group is founded while one is. An only voter needs an answer from all its seeds and members, since a member may have become a voter just after the disk was copied.
- A process follows its first leader only if no seed is in doubt, or one vouches for that cluster and none has a rival claim. That holds for heartbeats, surveys and foundings alike.
  An empty node takes any unlisted seed of another cluster as a rival. Seeds answer from their stored logs.
- A cluster of one whose node is its own only seed starts at once, and refuses to grow. So no disk of a cluster that grew is ever started with nobody to ask, unless the seeds are taken away again.
- The catalog keeps a hash of each removed address, in the set of removed disks so that its format stays. Otherwise retiring a seed would make each later loss of the quorum need an operator.

**What nothing can detect.** All voters of an old log are back on disks of that time, or empty ones, and it lists every seed: `consensus-disks-of-two-voters`, if the others cannot call. Command
lines and disks are then those of a cluster that never grew. One or two voters leave 5 s for a call, as slack, and then the [alarm](forks-raised-no-alarm.md) applies.
The same goes for a cluster of one, which cannot know that its only disk is old or foreign.

**Tests.** In `consensus/tests/cluster`: `a_disk_from_before_the_cluster_grew_waits_for_its_seeds_and_catches_up`, `a_node_that_is_its_own_only_seed_grows_only_once_it_has_more`,
`the_disk_of_a_cluster_of_one_waits_for_its_seeds_and_gives_way_if_they_are_of_another`, `seeds_that_are_silent_or_have_no_leader_keep_a_node_from_the_running_cluster_of_its_disk`,
`a_new_node_is_not_misled_by_a_seed_with_a_foreign_disk`, `an_emptied_node_joins_the_cluster_of_its_seeds_and_not_the_one_that_calls`.

**Cost.** A seed that never joined, and is silent or foreign, stops a restart until an operator acts. A cluster of one needs a restart to grow. A cluster of two takes 5 s longer to restart,
and a cluster of one 5 s less. There are new calls between nodes.
