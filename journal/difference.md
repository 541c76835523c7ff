# The difference of two releases

**The problem.** Publishers send everything again each night, in many files and with new blank node labels, and under 2% of it has changed. In 0.5 such a night cost 1.1 to 1.3 first loads, and 3 to 4 with blank nodes, whose labels were
[kept by reading the graph back](keeping-blank-nodes.md). Every release was stored for ever. Skipping equal pieces of text cannot help, since 85% of the triples lie in a changed piece.

`crates/difference` finds the rows that came and went. **No node uses it yet.** [Wiring it in](#wiring-it-in) says how, and [the entry on edits](edits-over-releases.md) has the steps around it.

## The design
A *unit* is a row without blank nodes, or a *structure*: all rows that blank nodes join. Both the head and the new release are hashed, each unit to an entry of 16 bytes. Entries are split by ranges of their hashes and sorted on disk.
Those without a partner go back to the node that read them, which still has their text.

- **Only what came is stored.** A head is the chunks in which its rows once came, each with the numbers of the rows that have gone since. No chunk depends on another, so there is no chain to replay or to break.
- **Nothing is ever relabelled.** A structure that both sides have stays as it is stored, and the delivered copy is dropped. One that came keeps its delivered labels, which have the scope of their release and file. So a label is never given twice, and the data of 0.5 keeps its own.
- **Nothing else is kept:** no index, no key and no cache. So backups, salvage and purges have no hashes to care for, the cluster may change its size, and a lost node loses only scratch files.
- **Rows that went get their text from the head's chunks,** of which only the wanted terms are unpacked.

## Snapshots or differences; labels made or found
The two choices belong together. A whole snapshot must carry the labels that the store has, so either they are made from content, or every chunk is rewritten after the comparison. With stored differences a kept structure is never written, so finding it is enough.
Commit 75774e0e has the other pair, in `examples/snapshots.rs`: whole snapshots, labels made from content, and a sorted index that is kept for the next night. It holds a file in memory and does not rank cycles, which flatters it.

The data is 21 million triples like UniProt's, in 16 `.nt.zst` files that are cut anew, with 1% coming and 1% going. Nested nodes are IRIs or blank. All figures are for each delivered triple, on one thread of a machine with a load of 100 to 200 on 32 cores.
Times are CPU, the least and the most of three runs, and include 330 to 430 ns to unpack and parse. They leave out sockets, copies, and the run that applies the patch.

| | snapshots, IRIs | differences, IRIs | snapshots, blank | differences, blank |
|---|--:|--:|--:|--:|
| ns, with the same sorter and decoder (one run) | 864 | 1,080 | 972 | 1,016 |
| ns, as each was left | 862 to 923 | 723 to 831 | 987 to 1,007 | 800 to 907 |
| bytes of chunks that a night stores, in one copy | 4.16 | **0.096** | 6.28 | **0.091** |
| bytes of index, for good | 16 | 0 | 16 | 0 |
| bytes between nodes: hashes and two more copies (computed) | 24.5 | 32.5 | 31.8 | 12.2 |
| disks after ten nights over a first load's 43 or 38 bytes (computed, without the closure's growth) | 1.66 | **1.07** | 2.13 | **1.07** |
| the same without the index | 1.29 | | 1.71 | |

The disks decide. They may grow by half, and two snapshots must be kept for a withdrawal. Labels from content are random digits, which make a snapshot 70% larger. A backup would take a whole snapshot each night.
Snapshots were the quicker design at first, because of the index, and the faster sorter and decoder would help them too. But an index is 37% of all that a cluster stores, so that gain cannot be had within the limit.

| real releases | rows that came; went, in both designs | bytes stored for each row: snapshot; difference |
|---|--:|--:|
| OBIB 2021 to 2023 | 3,272; 2,368 | 9.06; 0.99 |
| PATO, February to May 2025 | 95; 2 | 4.80; 0.05 |
| RO, June to December 2025 | 229; 135 | 10.79; 0.51 |

## Blank nodes
Labels are local to a *part*, which is usually a file, so one node finds that file's structures without the network. Rows join a chunk's nodes, and a sort of the labels' hashes joins the chunks. That takes four bytes of memory for each node.
A structure within one chunk is hashed where it lies. The rows of the others are first sorted together.

Equal hashes must mean equal structures, or a change would be lost. The converse only keeps labels.
- A tree is folded from its leaves to its centre, with its links taken in both directions. That is exact and linear, for long lists, equal siblings and nodes with two named parents.
- What has cycles is ranked by refining colours and singling out tied nodes, and is hashed with those ranks. `rdf/ranking` was not reused: it does not refine after a tie, and its hashes have 64 bits and no key.
- Equal structures are counted, across all files. If three become two, any one of them goes.

Over ten nights of `generate --triples 2M --dump blank`, the rows that came and went were each night exactly those that `--describe` gives for whole structures. That is 1.3 to 1.5 times the true difference, since one changed value replaces its structure.
The head's chunks grew to 1.28 times the first release's, without compaction.

## The chance of a missed change
Hashes are made of AES under a key that is new for each comparison, so no publisher can aim at a collision. An entry has 87 bits of the hash, and other bits choose its range.
Among *n* units in *R* ranges, any two collide with a chance of at most n² / 2R / 2^87. `Plan::ranges_for` chooses *R* so that this is under one in a billion: **1,880 ranges for two releases of 12 billion, even if every row has changed.**
With 1.85% changed, only those pairs matter, which makes it about 2 in 100 billion. The next night has another key, and mends a miss.

`Tally::check` compares sums at both ends: the rows read with those on record, the entries sent with those sorted, and the entries without a partner with new hashes of the text that is given out. A structure is checked there by its place, and is not hashed again.

## Speed
| step, by itself | IRIs, ns | blank, ns |
|---|--:|--:|
| as first written, e6040fe1 | 1,067 to 1,126 | 1,007 to 1,092 |
| sort by distribution (`HashSorter`), and unpack only the terms of changed rows; about half each, by the profiles | 942 to 1,000 | |
| do not compress the chunks that wait | 838 to 893 | 851 to 911 |
| cut their terms by predicate (`spool.rs`), and not with the chunk's cutter | 723 to 831 | 800 to 907 |
| 0.5's plain first load of the same files, on four nodes | 1,810 to 1,980 | 1,630 to 1,820 |

So the difference alone is about 0.42 of a first load, and 0.50 with blank nodes. The run that applies the patch was measured earlier at about 170 ns, which would make **0.51 and 0.60 before any socket. The goals are 0.5 and 0.7, so the first is not safe.**
From plain text a night took 612 to 670 ns. DuckDB's bare difference of the two files took 1,940 to 2,070, with 9.4 GB, though it parses both and we only the new one. It also counts repeated lines, and so gave six rows that `sort -u` and `comm` do not. Those agree with ours.

| where a night of IRIs goes, roughly, by its profiles | ns | limit, estimated |
|---|--:|--:|
| unpack | 150 | 110 |
| parse | 215 | 115 |
| hash both sides | 85 | 35 |
| sort and pair two entries | 90 | 35 |
| decode the head | 70 | 35 |
| spool, pick out the rows, and encode them | 105 | 40 |
| scratch files and their checksums | 60 | 30 |
| all | 775 | 400 |

Nothing but unpacking and parsing has over 5% of the profile by itself. Pieces of 1, 8 and 32 MiB cost the same, and so do 1 and 48 ranges.

**Size.** At 2.1 and 21 million triples, with 3 bytes a triple for the ranges, a night took 880 and 780 ns, or 920 and 855 with blank nodes. The process's peak was 53 and 198 MB, with the whole head in it. Nothing larger was run.

**Order.** Files whose lines are sorted took 1,165 ns, and shuffled ones 1,944, of which 705 was parsing (5 million triples, one run each). There every structure spans chunks, and every label is in several.

**Wrong guesses.** We expected hashing and structures to be dear, and they are a tenth each. The dearest step of our own was to encode chunks that are dropped minutes later. We also took the memory for the limit, and it is the scratch disk.

## Wiring it in
`local::compare` is the whole protocol in one function, and `examples/nights.rs` runs it on files.

| step | on | calls | between nodes |
|---|---|---|---|
| plan | the coordinator | `Plan`, with a random key, a reader for each node, and `ranges_for` of a generous guess. Check `miss_chance` at the end. | the plan, and which node has which range |
| read | a holder of each part of the head, and the node that receives each file | `Reader::hash` on any threads; `Part::push`; `Part::seal` | entries as bytes, to `Range::extend`, exactly once |
| pair | each range's node, once all parts are sealed | `Range::finish` | 2% of the entries, to `Marks::extend` |
| pick | each reader, once all ranges have finished | `SealedPart::changes` | nothing. What came is saved as chunks of a job. |
| commit | the coordinator | `Tally::merge`, and `check` | the tallies |

The head can be read while the files arrive, or before. A range keeps one file, and a sealed part two, so merge the small parts of earlier nights: any union of parts is a part.

**A release's record** then needs the parts that came, the numbers of the rows that went for each stored chunk, and the head's count of rows. Commit it on condition that the head is still the one that was read, and that no chunk of it was compacted.
`StoredChunk` has no form on disk yet. Rising numbers take one or two bytes each as gaps.
- **A run** loads what came and `Changed::patch` of what went, as one patch. A rebuild loads `StoredChunk::rows` of the head. An empty difference is an unchanged release.
- **Scopes** must be new for each release and file, also after a withdrawal or a discarded draft. The crate cannot check that, and a label that is used again would merge two nodes.
- **The filter** comes first: sieve each chunk before it is hashed.
- **Withdrawing** the head drops its chunks and its numbers, and runs the reverse patch. The text of the rows that return is still in their chunks.
- **Backups, the archive and salvage** need the chunks and the numbers. Both are immutable, and the numbers cannot be recomputed.
- **Compaction** replaces a chunk with its `rows`, on one holder and with no other chunk. Drop only rows that no kept release has. The later lists must then be renumbered, which is not written.
- **A purge** must compact every chunk that has an erased row, also a gone one, and end any comparison that is under way. Scratch files have no names.
- **The upgrade** takes a graph's last replacement as a head of one part. Its `Clear` is ignored, and its repeated rows go together.
- **A failure** of any node ends the comparison, and the next has a new key. To go on from what was saved, the upload must keep each file's encoded chunks in its job, and pass them as `Text::Encoded`. That costs about 150 ns more, unless the sender has made them.

## What is left
- **Scratch disk.** A night writes 50 bytes for each triple: 32 of entries, 14 of spool, and a copy of the head's chunks. All of it is there at once, which is 12.5 GB beside 250 million triples. With blank nodes it writes 76, about half of which goes when its part is sealed. Disks of 24 GB will hardly hold that.
- **The remedy for both that and the CPU,** only reasoned about: keep for each bucket of about eight rows, chosen by subject, the sum of their hashes. That is a cache of one byte a triple. Only rows in buckets whose sums differ, about a seventh, would go through the comparison.
  It should save about 150 ns and half of the scratch. It needs a lasting key, each stored row's bucket, a bitmap that all nodes get, and a place in purges.
- **A structure that spans chunks must fit in memory,** at 256 bytes a row. A larger one is right, but is replaced each night, and `Tally::oversized` counts it. So is a very regular one whose tied nodes are not symmetric, uncounted.
- **One scope for a whole release** is one part, so one node does all its blank nodes, and at most four billion.
- **A publisher's patch** must find the numbers of the rows that it deletes, which takes a pass over the head. Let such patches wait as batches, and fold them in before the next dump.
- 0.5 gives new labels to a structure of which another graph has a node. This crate keeps them. To do as 0.5 does, pass that structure's rows as gone, and delete them.
