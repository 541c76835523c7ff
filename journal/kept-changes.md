# Changes that outlast their versions

A [patch](diff.md) was made by comparing two kept versions, and three are kept. So two edits by a curator made the night's changes a 410.

| option | why not |
|---|---|
| keep every version for a week | The newest segments are merged after each edit, so each version would keep its own copy of them: up to a sixty-fourth of the closure for each edit. |
| store every patch in files | A night of 1.25% on 6.8 million lines has 12.6 million expanded rows, and a rebuild's patch costs several exports. Every night would pay, whether or not anybody asks. |
| keep the closures around every night for a week | Large merges wait for old versions to go, and each rebuild would keep a whole closure. |
| **small steps as rows, and the closures around the last large ones** | chosen, and the only one built |

Any range is then some small steps, one comparison, and more small steps. The small steps are added up by the hashes of their triples, and the comparison streams through that sum.
With only large nights, exactly as many closures are kept as before. The price is that seven days hold only for small steps, unless the operator keeps more versions.

The rows are in the catalog and not in files. An edit's are a few hundred bytes, a purge already erases the catalog's logs, and a chunk without a batch would look like lost history.

## Keeping up
The leader records steps in the background. 1,000 edits, one straight after the other, on 2.2 million triples; three nodes of two workers sharing three cores of a busy machine, in a
test build, one run each:

| | CPU seconds of the nodes for an edit | versions that were skipped |
|---|--:|--:|
| no changes kept | 0.146, 0.147 | |
| every partition is asked to compare | 0.193 | 880 |
| only those whose segments differ; an update also waits if the leader is 32 steps behind | 0.163 | 0 |
| the same without that wait, which was therefore dropped | 0.179 | 0 |

The guess was that an edit's step costs next to nothing. But both forms in both directions made some twelve requests to every partition, nearly all with empty replies.
The catalog already says which partitions an edit has touched. This has not been measured on many machines.
