# Changes that succeeded, and did not do what was asked

Tests from outside, aimed at 29ef0f3, found four. Only the chosen designs were built; the others were reasoned about.

## A `DELETE` that names no graph
Queries see all graphs as their default graph, and updates wrote to the unnamed one. So `DELETE WHERE { <x:d> ?p ?o }` found 18 triples in a
named graph, deleted them from the unnamed graph, and answered 200. Now it deletes from every graph (0015a6f).

| option | why not |
|---|---|
| look up the graphs while evaluating, and write plain deletions | It misses batches that are saved and not published, so `DELETE DATA` would depend on when runs happen. Withdrawing an earlier `DROP` would bring the triple back. |
| store one quad that stands for every graph | Every reader of quads would have to know of it, also those that read one graph and skip blocks. |
| **an action in the chunk, which the replay turns into plain deletions** | chosen |

All graphs of a triple lie together, so the partition that nets them has what it needs. The change travels under the least graph id, and so is
met before any other graph's without a buffer. Segments did not change. A withdrawal can reveal a graph that the deletion never saw, but later patches
were already loaded again after a withdrawal, since they may clear. The random histories now have such deletions.

## Saying what an update did
`triples` counts the rows that were read, which is how 18 came to look like success.

| option | why not |
|---|---|
| compare the version with the one before | Several batches share a version, and one may undo another. |
| count in the engine | The counts would have to pass through checkpoints and rebuilds, and every night would pay for them. |
| **read the version's quads** | chosen |

Quads already have each batch's sequence number, for withdrawals, and blocks know their latest. So counting is one request to each partition, which reads
only blocks that the batch or a later one touched. A deletion from every graph always leaves a quad under the least id, so even an inferred triple that it named is
found there, and no chunk is read. A retry may come after the version has gone, so the catalog keeps the counts of the last 10,000 updates.

## Going back to an earlier release
`ingest` named a batch after its content, and an id takes effect once. So A, B, A stayed B. Imports could not even be given another id.

| option | why not |
|---|---|
| always send | An interrupted load would start over, and every addition would get its blank nodes twice. |
| send again if any later batch is a patch | With curators at work that is always. |
| compare with the latest version | It misses what is only saved. |
| **ask which later batches undo it** | chosen |

The purge's `Removals` already answers whether one chunk removes what another adds, and used in both directions it covers all three kinds of batch. After a
purge, or with over 10,000 chunks to read, the answer errs towards sending. A patch later in the same command does not count, or `ingest data fix` would never settle.

To find dropped imports, the record of a release names their graphs. Querying `owl:imports` would have missed unpublished releases, and could not tell
a graph that was loaded by hand from one that came as an import.

## Conditions that were ignored
`If-Match` on `/batches` only had to be passed on. `If-None-Match: *` is about data, which the catalog does not know. Treating it as `If-Match` on the version
that lacked the graph would give a 412 to two clients that create different graphs. So a refusal makes the node publish what is waiting, look again, and propose
the same chunks again. After 20 tries it answers 503.
