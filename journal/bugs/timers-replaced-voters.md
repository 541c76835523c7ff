# A timer stood in for a voter

**Showed as** `consensus-two-old-disks` and `consensus-running-witness-not-asked`: acknowledged batches vanished, and a version's number was reused.

**Cause.** After `--wait-for-voters`, four of five voters founded a group, though "dead" and "slow, with the only new log" look alike. And once
all voters had answered, they asked no other member.

**Fix** (`consensus/recovery/seek`). Without a live quorum, every voter of the best log must answer. A founder then surveys every member that this log lists, and waits
if one knows of a later commit, or has voted in a history that the log lacks. A node counts the leader that it last followed as such knowledge, and its history
file even if it has lost its identity. The 503 names who is missing, and only `admin recover` goes on without them.

Two other things had kept a cluster waiting although all voters were there:
- `consensus-full-disk-blocks-restart`: a voter that could not store its promise failed the fence. It now keeps the promise in memory. If its process ends,
  the next founding needs all voters anyway, and so hears the others' promises.
- `consensus-best-log-on-former-voter`: the node with the best log is now fenced too, even if that log has taken its vote away. The model checks that it is safe.

**What nothing can detect.** If every voter that had an entry has lost it, and every other node that had it has too or is out of reach, then the answers that a founder gets are exactly those of a
cluster in which the entry was never written. To wait for every member would only move the limit, and let any one of 200 machines stop a restart. The [alarm](forks-raised-no-alarm.md) covers the nodes that return.

With four disks of five rolled back at once, the fifth now keeps every record and version number. But a batch whose three copies were all on those four is on no disk any more.
The next run waits for it, as for any chunk without a copy.

**Tests.** In `consensus/tests/cluster/waiting.rs`: `an_old_disk_and_an_empty_one_do_not_stand_in_for_the_last_voter`, `the_voters_go_on_from_the_log_of_a_leader_that_had_given_up_its_vote` and
`a_member_that_never_voted_is_asked_before_the_voters_go_on`. In `membership.rs`: `a_voter_with_a_full_disk_does_not_keep_the_others_from_starting`.
Tests and fault scenarios that went on without a voter now demand the 503 first, and all the rest after `admin recover`.

**Cost.** Availability: while a voter is dead and has not been replaced, a stop of the cluster or any loss of its quorum needs an operator. A member that is silent delays a founding
by a second or two. The calls between nodes have changed, and nothing on disk.
