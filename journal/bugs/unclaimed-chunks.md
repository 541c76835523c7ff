# A lost chunk without a record was deleted too early, or outlasted a purge

**How it showed.** After lost history a node had the last chunk of an acknowledged batch, and the record was on a member that was away.
- `storage-removed-member-has-last-record`: once that member was removed, the chunk was deleted.
- `storage-purge-spares-lost-chunk`: until then a purge was called done, though the chunk stayed. So it was with no restore at all, over a chunk whose loss nobody had reported.

**Cause.** A removed member counted as heard. And a node said that it had erased, whatever its collector had spared.

**Fix.** `catalog/unclaimed`.
- The catalog remembers a node that was removed while it was not up, until it reports. Meanwhile such chunks stay.
- When all have been heard they move to `unclaimed/`, where salvage finds them, since a node that only the lost history knew may have the record. A purge erases them there.
- A node that must keep such a chunk says `Spared` and not `Erased`. The purge goes on running, also across that node's restarts, and its report says what it waits for.
  A node that was away while the purge was done is not ready. Having said `Spared` it counts as heard, so two such nodes do not wait for each other.
- A node has the ids of such chunks passed over even if it has nothing to report, so that the next purge covers them.

**Tests.** In `storage/forks.rs`: `a_lost_chunk_without_a_record_stays_if_that_member_is_removed`, `a_lost_chunk_that_no_member_claims_is_set_aside_until_a_purge`,
`a_chunk_of_a_history_that_nobody_reports_holds_up_a_purge_or_else_its_node`, and `a_lost_chunk_without_a_record_stays_while_a_member_that_may_have_one_is_away`.
The last used to demand the false "done". So does the scene of `storage-purge-spares-lost-chunk`, which needs `tessera erase` to end: a copy lets it wait instead,
and demands that it names the member, that the batch then comes back whole, and that the next purge erases the chunk.

**Cost.** After lost history a purge, or the readiness of a node, may need an operator, even over the chunk of a failed upload. Any node that was ever removed while down counts,
since the catalog cannot tell whether that was before the fork. One more listing of `files/` at each start. A new command, three kinds of event and a folder; the files of 0.2 still open.

**Left.** `storage-purge-erases-unclaimed-chunk`: a purge erases the chunk before a node returns of which the cluster has never heard. No disk that is present need know of that node,
so nothing tells this chunk from a failed upload's. The only other way is that after lost history no purge ends without an operator.

And `storage-late-lost-chunk-outlasts-purge`: with no restore, a node that missed a purge keeps a lost chunk whose id is higher than the purge's. Counting every such chunk as older
would keep nodes from being ready over a purge from long before the fork. The node's history file could tell which came first; that has not been tried.
