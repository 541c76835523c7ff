# Nights that dropped many graphs used up the room for a purge

**Found by** an independent test of [the last fix](nights-refused-for-a-useless-purge.md), which had caused it.

**How it showed.** Nights that dropped and reloaded 80 graphs were taken until no purge fitted.

**Cause.** A record has only the starts of the IRIs of so many graphs, and those were looked for among the hashes of whole IRIs.

**Fix** (`node/files/superseded`). They are compared with the starts in the record of the update that emptied them, and with the whole IRIs of emptied graphs once those are many.
The first attempt had only the former, and so missed a job that drops each graph in a request of its own.

**Tests.** `nights_that_drop_many_graphs_…`, `nights_that_drop_graph_by_graph_…` and `nights_that_drop_all_named_graphs_…`, with random names and another order of lines each night.

**Cost.** Once many graphs have been emptied, one that stays may count as emptied if its IRI begins like theirs. A node that is short of room then asks for a purge that frees less than it expected.
