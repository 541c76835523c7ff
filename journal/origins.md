# Which batch asserted a triple

**The problem.** For `explain`, each node kept a [summary](proofs.md#naming-the-batches) of its chunks. It decoded and sorted every chunk again after each ingest and each
restart, whether or not anybody ever asked for a proof. That was 123 ns and 4 bytes of disk a triple, and a descriptor for each chunk.

| option | why not, or why |
|---|---|
| Make the summaries at the first `explain` | The plan. That proof would wait for all chunks to be read: at 123 ns a triple, half a minute for 250 million triples a core, and again after each restart. |
| Store them with the chunks | Ingestion pays three times, and the disks keep the 4 bytes. |
| **Ask the quads** | Built. |

The summaries are older than the quads. A quad has the sequence number of its batch, for withdrawals, and `explain` already read the quads of its leaves to name their graphs. So the
batch is the first of the additions that no deletion has followed: one more request to the same blocks. A replacement stores no quad for a triple that it keeps, so the catalog's
last replacement of that graph is taken if it is later. One answer differs from before. If one patch deletes a triple and adds it again, the earlier batch is still named, since no version has lacked the triple.

`verify` still reads the chunks, because it is there to check the quads, and so reads them once more than with summaries. `/admin/mentions` searches for the senders in portions, and so
makes the summaries, when it first reads a chunk.

After a first run of 4 million triples on three nodes, the nodes took 1.8 to 1.9 CPU seconds to come to rest on generated data, against 2.7 to 2.8 (three trials each, on a very busy machine). With many cliques it was 3.9 to 4.5 against
4.7 (two each). The rest is merging. The new build also has the cheaper report and the segments' format 10. A first `explain` has not been timed on a large store; it reads no chunk.
