# Nights that dropped many graphs used up the room for a purge

**Found by** an independent test of [the last fix](nights-refused-for-a-useless-purge.md), which had caused it.

**How it showed.** Nights that dropped and reloaded 80 graphs were taken until no purge fitted.

**Cause.** A record has only the starts of the IRIs of so many graphs, and those were looked for among the hashes of whole IRIs.

**Fix** (`node/files/superseded`). They are compared with the starts in the record of the update that emptied them.

**Test.** `nights_that_drop_many_graphs_stop_while_a_purge_can_still_free_the_disk`.

**Cost.** After such an update, a graph that stays counts as emptied if its IRI begins like those that went.
