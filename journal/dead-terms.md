# Terms that no triple has take disk in every rebuilt version

The review of 0.4 saw old versions of a closure of 4,000 triples take 960 MB, and suspected long literals that one patch adds and deletes.

That is so. On one node of 0.4, with 4,000 triples and one patch that adds and deletes 50 literals of 200 kB, the files took:

| after | MiB |
|---|--:|
| the patch | 10 |
| one rebuild | 14 |
| two, and three | 19 |
| a purge | under 1 |

A term gets its id when its chunk is loaded, before anything knows whether its triple stays, and a rebuilt version shares no segment with the one before. So the cost is those terms once for each kept version that was a rebuild.
No answer is wrong, and a purge frees it. It was left as it is, since the mend is to collect terms from the dictionary.

A later reading of the loader found that most such terms are not dead. The graphs keep the last change by each batch, even one without effect, so that a withdrawal needs no rebuild. Those changes name the terms by their ids.
What one chunk both adds and deletes could be left out, with its deletions only looked up, as a dataset's are (`engine/load/known`). That would cost every changeset another exchange, and help no patch of several chunks.

## The attempt
Commit 9bf68b2de does that: it drops the additions that their own chunk undoes, and only looks up the terms of deletions. With 50 literals of 100 kB, a rebuild of one triple then stored:

| the literals are added and deleted by | before | with it |
|---|--:|--:|
| one patch | 2,503,701 bytes | 2,455 |
| two batches | 2,503,778 | 2,504,346 |

It would make the script of `storage-rebuilds-store-dead-terms` pass, and leave the usual case as it is: there the terms are needed, since the second batch can be withdrawn.
It also decodes and copies every chunk of every load, which is the main job's path. That was not timed, and no test suite was run on it. It was undone.
