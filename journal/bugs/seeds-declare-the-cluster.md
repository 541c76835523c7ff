# A disk or a caller decided which cluster a node was of

**Showed as**
- `consensus-disk-of-one-voter`, `consensus-disk-of-removed-first-node`, `consensus-lone-purge-undone`: a disk from before the cluster grew went on alone.
- `consensus-foreign-disk-silent-seeds`, `consensus-foreign-disk-leaderless-seeds`: a node served the cluster of a foreign disk.
- `consensus-foreign-seed-misleads-new-node`, `consensus-empty-node-joins-caller`: an empty node joined the wrong cluster.
- `consensus-sole-voter-heard-a-leader`: an only voter that had heard of the leader it replaced waited for ever. That condition is gone. The script stops the old node, which is a seed, so the
  voter now waits for that on purpose, and the script would pass in any case. A copy that leaves the old node running, or takes it out of the seeds, fails with 0.2 and passes now.

**Cause.** Seeds counted for nothing after a while of silence, and knew no members without a leader. An empty node took the first cluster that it heard of.

**Fix** (`consensus/seeds`). A seed is in doubt if the catalog in question does not list it, and it is silent or of another cluster.
- No group is founded while one is. An only voter needs an answer from all its seeds and members, since a member may have become a voter just after the disk was copied.
- A process follows its first leader only if no seed is in doubt, or one vouches for that cluster and none has a rival claim. That holds for heartbeats, surveys and foundings alike.
  An empty node takes any unlisted seed of another cluster as a rival. Seeds answer from their stored logs.
- A cluster of one whose node is its own only seed starts at once, and refuses to grow. The first to join any cluster of one must be a seed. A review found that others could
  join while the seeds stayed empty, and then one old disk went on alone and answered 404 for an acknowledged batch.
- That a seed has joined is not enough. It may be killed before it has written anything, or be on the voter's machine, have no vote, and be down. In both cases others joined, and one old disk
  then gave the same 404. So while there is only one voter, every new node must be a seed. The second voter is then a seed or an earlier member, which any older disk
  waits for, and it has stored the change of voters. It knows better, unless it has lost that too, or the seeds were changed since.
- The catalog keeps a hash of each address that a member has left, by removal or by moving, in the set of removed disks so that its format stays. Otherwise retiring or moving a seed would make each later loss of the quorum need an operator.

**What nothing can detect.** All voters of an old log are back on disks of that time, or empty ones, and it lists every seed: `consensus-disks-of-two-voters`, if the others cannot call. Command
lines and disks are then those of a cluster that never grew. One or two voters leave 5 s for a call, as slack, and then the [alarm](forks-raised-no-alarm.md) applies.
The same goes for a cluster of one, which cannot know that its only disk is old or foreign.

In full, for one voter: take two pasts. In the first, A is created with the seeds A and B, and stops before B is ever started. In the second, A's disk is copied at that moment, the cluster
grows by B and others and saves a batch, and all stop; then A gets the copy and B an empty disk. Now start A and B, and let no call of the others arrive. Both have the same command
lines, disks and messages in either case, so they act alike. If they wait in the second, they wait for ever in the first, where no disk is stale and no node is missing. Only an operator's word at every restart could tell them apart.

**Tests.** In `consensus/tests/cluster`: `a_disk_from_before_the_cluster_grew_waits_for_its_seeds_and_catches_up`, `a_node_that_is_its_own_only_seed_grows_only_once_it_has_more`,
`the_disk_of_a_cluster_of_one_waits_for_its_seeds_and_gives_way_if_they_are_of_another`, `seeds_that_are_silent_or_have_no_leader_keep_a_node_from_the_running_cluster_of_its_disk`,
`a_new_node_is_not_misled_by_a_seed_with_a_foreign_disk`, `an_emptied_node_joins_the_cluster_of_its_seeds_and_not_the_one_that_calls`,
`the_first_to_join_is_a_seed_so_that_one_old_disk_cannot_go_on_beside_empty_seeds`, `the_address_that_a_seed_has_moved_from_is_not_waited_for`,
`a_seed_that_has_joined_without_a_vote_does_not_open_the_cluster_to_others`,
`an_only_voter_goes_on_although_it_has_heard_of_the_leader_that_it_replaced`.

**Cost.** A seed that never joined, and is silent or foreign, stops a restart until an operator acts. A cluster of one needs a restart to grow, and grows by a seed first. So does one with a single voter, on one machine or after an override, unless the new node is a seed already.
A cluster of two takes 5 s longer to restart,
and a cluster of one 5 s less. There are new calls between nodes.
