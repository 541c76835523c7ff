# A lost chunk without a record was deleted too early, or outlasted a purge

**How it showed.** After lost history a node had the last chunk of an acknowledged batch, and the record was on a member that was away.
- `storage-removed-member-has-last-record`: once that member was removed, the chunk was deleted.
- `storage-purge-spares-lost-chunk`: until then a purge was called done, though the chunk stayed. So it was with no restore at all, over a chunk whose loss nobody had reported.

**Cause.** A removed member counted as heard. And a node said that it had erased, whatever its collector had spared.

**Fix.** `catalog/unclaimed`.
- The catalog remembers a node that was removed while it was not up, until it reports. Meanwhile such chunks stay.
- When all have been heard they move to `unclaimed/`, where salvage finds them, since a node that only the lost history knew may have the record.
- A node that must keep such a chunk says `Spared` and not `Erased`. The purge goes on running, also across that node's restarts, and its report says what it waits for.
  A node that was away while the purge was done is not ready. Having said `Spared` it counts as heard, so two such nodes do not wait for each other.
- A node has the ids of such chunks passed over even if it has nothing to report, so that the next purge covers them.

**Tests.** In `storage/lost_chunks.rs`: `a_lost_chunk_without_a_record_stays_if_that_member_is_removed`,
`a_chunk_of_a_history_that_nobody_reports_holds_up_a_purge_or_else_its_node`, and `a_lost_chunk_without_a_record_stays_while_a_member_that_may_have_one_is_away`.
The last used to demand the false "done". So does the scene of `storage-purge-spares-lost-chunk`, which needs `tessera erase` to end: a copy lets it wait instead,
and demands that it names the member, that the batch then comes back whole, and that the next purge erases the chunk.

**Cost.** After lost history a purge, or the readiness of a node, may need an operator, even over the chunk of a failed upload. Any node that was ever removed while down counts,
since the catalog cannot tell whether that was before the fork. One more listing of `files/` at each start. A new command, three kinds of event and a folder; the files of 0.2 still open.

## A purge erased a chunk that only a stranger could claim
**How it showed.** `storage-purge-erases-unclaimed-chunk`: the batch's only record was on a node that had joined in the lost history. All members had been heard, so a purge erased its last chunk.

**Cause.** The silence of all known nodes was taken to show that no node has a record.

**Fix.** Only a record lets a chunk go. A node that compares its history file *claims* the lost jobs of which it has records, in the same command that reports their batches.
A purge erases the chunks of claimed jobs on any node, and waits for the others, also in `unclaimed/`. It leaves what another cluster has put there.

**Tests.** `a_purge_erases_a_lost_chunk_only_if_some_node_has_had_its_record`, which replaces a test that demanded the erasure. So did the end of
`a_lost_chunk_without_a_record_stays_while_a_member_that_may_have_one_is_away`, which now demands the wait. The script needs `tessera admin purge` to end: a copy lets it wait, and demands that
the batch comes back whole with the stranger, and that the next purge ends and erases the chunk.
The scene of these tests and of `forks.rs` now waits until the node that returns has every record, and takes from it the chunks of uploads that failed by chance.

**Cost.** If an upload failed in the lost history and left a chunk, every later purge waits until an operator takes that away. A cluster that has lost no history has no such chunks.
An event of a few bytes for each lost batch.

## A chunk with a high id outlasted a purge that its node had missed
**How it showed.** `storage-late-lost-chunk-outlasts-purge`: the node returned, and was ready with the chunk.

**Cause.** Only a job's id said whether a file is older than a purge, and the ids of a lost history may be of any height.

**Fix.** Before a node brings its history file up to date, it tells the catalog which lost jobs it has chunks of, and which purges that file knows (`PassOver`).
If the last purge is not among them, the jobs count as older than it. A purge from before the fork is in the file, and keeps no node from being ready.

**Test.** The second half of `a_chunk_of_a_history_that_nobody_reports_holds_up_a_purge_or_else_its_node`.

**Cost.** An event, and a command in the place of another.

**Two cases were left**, and found in the review. A chunk that had lost its trailer was not passed over, so even a later purge was done without it. And a purge that 0.2 made is in no history file, so it went by ids.
Now such a chunk is passed over too, though it still raises no alarm, and the record of the purge's version shows that a node has seen it. Another cluster's chunk without its trailer therefore holds up a purge.
Tests: `a_lost_chunk_with_a_high_id_holds_up_a_purge_even_without_its_trailer` and `a_lost_chunk_is_older_than_a_purge_of_0_2_unless_its_node_has_seen_that`.

## The cluster went on with the ids of a lost history
Found by reading. When a node with nothing to report had its chunk's id passed over, the cluster's next jobs took the very next ids, which the lost side may have used as well.
The chunks of those on a node that returned later would have passed for garbage. The cluster now goes as far past the id as a recovery would.
Test: `the_ids_that_follow_those_of_lost_chunks_are_not_used_either` in `catalog/tests/lost.rs`, which also shows that a node whose catalog is merely behind changes nothing.
