# A purge kept the objects of `owl:imports`

A replacement's record notes what its triples import, so that a later release knows which graphs to empty. A purge cleared the record's prefixes, and
not those. So an IRI with a key in it stayed in the catalog, the history files, later backups and `GET /batches`.

I went through every field of the catalog for other text from triples:

| where | verdict |
|---|---|
| `Source::imports` | The bug. A purge now keeps only those that name a graph on record, and only those were ever of use. |
| the graph of an import's batch | The same IRI, by way of `tessera ingest`. It is erased once nothing is left of any batch that names it, unless a user named it too. |
| records that a restore awaits, in the log of an earlier process | They kept prefixes and imports. Now treated as the others. |
| `salvage` over a fork | It took the purge's counts from one record and the source from another. Now both come from the purged one. |
| the change log, reports, prefixes | Erased already. |
| the names in a report's counts of rules and contradictions | From rule files only. |

Storing hashes of the imports was the other way. It would have changed `GET /batches` and backups, left the old records as they were, and let anyone confirm a guess.
A purge goes through all earlier records, so the next one also cleans those that release 0.3 wrote or purged.
