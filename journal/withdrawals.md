# Withdrawing without a rebuild

[Deletion](deletion.md) left withdrawals as rebuilds: ten nights' time at 3 billion triples, where three are allowed. 53bc8a7 changed that. A version knew which graphs
hold a triple, but not which batches said so. Withdrawing a batch is not deleting its triples: another batch may have added the same
ones, and withdrawing a patch or a replacement brings back what it took away.

| option | |
|---|---|
| Read all batches of the affected graphs again, as one replacement | It needs no new state. But most data is in the unnamed graph, so it reads everything, which is a third of a rebuild. Not built. |
| Count the batches that hold each quad | It is wrong once a patch has deleted in between, and the withdrawn batch must still be read. Not built. |
| **Stamp each stored quad with its batch's sequence number, and keep each batch's last change** | chosen |

A quad is held if its latest change adds it. A withdrawal writes a `Forgotten` mark over each change of that batch, and whatever the earlier
changes say then holds again. The outcome is the usual lists of gained and lost triples, so the rest of the run is a deletion like any other.
A block of one batch spends no bits on the stamps. Each block records its latest stamp, so the search for last night's quads skips the older blocks.

## Replacements keep only their difference
A source that is released again and again would otherwise store every triple once for each release. So of a batch that clears a graph only
the difference is kept. That difference is wrong once something before it is withdrawn, so the next batch that clears each graph is forgotten
and loaded again (`catalog/feeds`). The catalog does not know which patches clear, or which graphs a batch wrote to. So **all** later patches, and the next
replacement of **every** graph, are loaded again. For last night's batches that is nothing. For a batch of last year it may be much.

## What it costs
A triple that several batches add is now stored once for each, until a purge. A withdrawal takes the deleting way even if it loses nothing, since
the triples that it brings back are in no chunk, and their representatives have to be asked for.

A run that has already taken the batch in goes back to the version that it began from. The batch may have been withdrawn because it made the run
explode, and to delete the explosion would be no cure.

## How it is checked
The random histories withdraw batches of all three kinds, with patches that delete what is absent and clear graphs, and with the rebuild switched off.
One test runs long histories over six triples, so that many batches speak of each. The cluster's thirty nights no longer excuse a withdrawal from being incremental.
