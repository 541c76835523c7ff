# The difference of two releases

**The problem.** Publishers send everything again each night, in many files and with new blank node labels, and under 2% of it has changed. In 0.5 such a night cost 1.1 to 1.3 first loads, and 3 to 4 with blank nodes, whose labels were
[kept by reading the graph back](keeping-blank-nodes.md). Every release was stored for ever. Skipping equal pieces of text cannot help, since 85% of the triples lie in a changed piece.

Now `ingest --replace` stores only the rows that came and went. `crates/difference` finds them, and `crates/ingest/src/release` has all nodes do that together. [The entry on edits](edits-over-releases.md) has the steps around it.

## What is stored
A release that has a head is an ordinary batch of `Add` and `Delete` rows, whose record names its *base*. A head is the last whole release and the differences since.

| what went is kept as | |
|---|---|
| numbers of rows in earlier chunks, one or two bytes each | The first plan. Backup, archive, salvage, purge, proofs and drafts would each have learned a new kind of file, and every rewrite of a chunk would renumber later lists. |
| **its text** | Built. None of them has a new format to read. It costs the text of 1% of the rows each night, and a comparison reads dead rows until they are compacted. |

- **Only [corrected structures](remembered-structures.md) are ever relabelled.** A *structure* is all rows that blank nodes join. One that both sides have stays as it is stored, and the delivered copy is dropped. One that came keeps its delivered labels, which have the scope of their release and file. So the data of 0.5 keeps its own.
- **Nothing else is kept** (until [kept sums](kept-sums.md))**:** no index, no key and no cache. So backups and purges have no hashes to care for, the cluster may change its size, and a lost node loses only scratch files.
- **A difference is right only on its base.** So it is committed on condition that the head is still the one that was read, a publication is refused if the live head has moved, and only the latest release can be withdrawn.
  A restore that would put a lost release beneath a later difference asks first. The tests of forked histories found that case.
- **A resend cannot refill a lost difference,** since which of two equal structures it kept cannot be found out. A backup does, or a withdrawal, or `--again`.

## Two rounds
The first design sorted 16 bytes for each row of both sides. A night wrote 50 bytes of scratch for each triple, and sent 32 between nodes. The remedy that we had planned was a lasting cache of sums, which needs a lasting key and a place in purges.
But the head is decoded anyway, and that is cheap. What was dear is to sort and send an entry for each row. So the sums are made anew each night:

1. Each chunk gives one entry of 24 bytes for each of its subjects, with the sum of its rows' hashes, and each part one for each structure. The head's additions count negative, and its deletions positive.
2. The node of a subject's hash adds up its entries. If that is not 0, all rows of the subject on both sides are *suspects*.
3. Only suspects get an entry each, and are paired exactly: repeats count once, and a later deletion ends an earlier addition.

So the sums only ever spare work. A repeated row, or one that moves between repeats and none, makes its subject a suspect, which is harmless. The one danger is a sum of 0 for rows that differ.
That could happen if a row were deleted more often than added: twice gone and once come would look like once in the new release. So a difference deletes a row just as often as it is stored. Where that may no longer hold, after a purge or a restore, a deletion adds a random number instead, and its subject is always a suspect.

Files whose lines are shuffled have an entry for nearly every row, and gain nothing from the first round.

| not built | why |
|---|---|
| Hash lines without parsing them | It would save the largest part. But the head is not stored as its lines, labels change, and the filter must see terms. |
| Invertible Bloom tables | They need the size of the difference in advance and fail on repeats, and the rows must still be found again. |
| New labels for a structure of which another graph has a node, as in 0.5 | The result of a release would depend on the edits before it. Now a note on a blank node stays with it. The price is that a staging graph that is replaced and copied shares its unchanged nodes with the copy. |

## Snapshots or differences; labels made or found
This was measured with the first design, at commit 115afe6d and before. The two choices belong together. A whole snapshot must carry the labels that the store has, so either they are made from content, or every chunk is rewritten after the comparison. With stored differences a kept structure is never written, so finding it is enough.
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

**The head's parts are found from its labels.** Chunks that have a label's scope in common form one part. A record of parts would have been quicker to write, but everything that rewrites chunks would have had to keep it true, and 0.5 has none.
A structure has gone if any row of it was deleted, so deletions need only their labels.

## On the nodes
[A later entry](comparing-at-scale.md) has how they share the work.
Each file goes as it is to some node, which parses, filters and hashes it into a scratch file. The request that names all files finds them by asking the nodes, and leads those through the steps. Only sums and lists of chunks pass through it.
With `--release ID --part I/K`, each of K senders stages its files, and the last one leads.

- **Staged files are not durable.** Encoding and copying them would cost about 150 ns a triple each night, to save a resend after a rare crash. A repeated command sends only the files that no node has.
- **A node gets one large file at a time** for each three workers. At first it got four, and on 48 machines of one core nearly every sender had a file fail for memory or time out, so staging took 8 minutes for 3.
- **The key** is the one that most staged files have, or else the first node's choice. A file under another key counts as missing, so a race costs a resend and nothing else.
- **The filter comes first,** and can need several passes, since an erased node's parts may lie in any file. The nodes merge what they have found after each pass. Without erasures there is no pass.
- **The check for a failed download** has the count of the whole release before any head is read.

## The chance of a missed change
Hashes are made of AES under a key that is new for each release, so no publisher can aim at a collision. A change is missed only if two units agree in 102 bits, or a subject's sum of 72 bits is 0 by chance.
For two releases of 12 billion rows that is under one in 10^10, even if every row has changed. The next night has another key, and mends a miss. ([Keys now last a month.](kept-sums.md#the-lasting-key))

`Tally::check` compares sums at both ends: the rows read with those on record, the entries sent with those sorted, and the answers with new hashes of the text that is given out. A structure is checked there by its place, and is not hashed again.

## Speed
The steps are those of `benchmarks/dumps.py`: four nodes of two workers and 3 GiB, and 20 million triples in 16 `.nt.zst` files. The unit is 0.5's plain first load.
Both shapes ran at once on six cores of a machine with a load of 150 to 260, so these are rough. Each column is one run of the profile `fast`, at 4c4083a0. Only the two rows that say so have the smaller pieces, from a second run.

| | IRIs | blank nodes | must |
|---|--:|--:|--:|
| the unit, CPU s: night 0; night 10 | 35.9; 30.7 | 45.1; 31.9 | |
| the first release | 34.6 | 40.7 | |
| the cheapest night; the dearest | 19.4; 24.8 | 24.2; 33.3 | |
| the same over the lesser unit | 0.63; **0.81** | 0.76; **1.04** | 0.5; 0.7 |
| with pieces of 2 MiB, as it is now: the cheapest night; the median; the dearest, which was the tenth | 16.4; 17.8; 21.9 | 20.0; 22.8; 28.7 | |
| the same over the lesser unit | 0.53; 0.58; **0.71** | 0.63; 0.71; **0.90** | 0.5; 0.7 |
| ns for each delivered triple in night 1: the upload; the run | 770; 180 | 1,050; 190 | |
| bytes written for each triple in night 1, mostly scratch | 44 | 72 | |
| disks after night 10 over the first load's | 1.42 | 1.44 | 1.5 |

**So the bounds for CPU are missed.** Every answer was right, no night was a rebuild, and night ten had the fingerprint of a fresh load by 0.5. The three pairs of real releases gave exactly the rows of the table above.
A night of 10 million triples has 6.7 million entries for 20 million rows of both sides, and 450,000 suspects. With blank nodes it has 2.3 million and 115,000.

| where a night of IRIs goes, by its profiles | % |
|---|--:|
| the kernel: new pages and giving them back | 16 |
| the kernel: scratch files, sockets and switches | 13 |
| parse | 17 |
| unpack | 11 |
| hash both sides | 8 |
| decode the head, and pick rows | 6 |
| sort and pair | 3 |

No other symbol has over 2.5%. **The comparison itself is no longer the bottleneck; the page faults come first.** There were 700,000 in a night, which is as much memory as the text has bytes.
With `MIMALLOC_PURGE_DELAY=10000`, one node's uploads of 4 million triples had a fifth of the faults and took 2.4 s for 3.3, at 180 MB more. A compared file is not stored in its pieces, so it is now cut into 2 MiB for 32.
That halves the faults without the memory, and saves about 15% of a night. The faults that are left were not traced. Nothing was measured on a quiet machine.

## What is left
- **A structure that spans chunks must fit in memory,** at 256 bytes a row. A larger one is right, but is replaced each night, and the log counts it as `oversized`. So is a very regular one whose tied nodes are not symmetric, uncounted.
- **One changed value replaces its structure,** which makes 1.3 to 1.5 times the true difference.
- **One node parses** a release that is one file or a pipe, has `--one-scope` or `--skip-bad-lines`, or has over 1,000 files for a sender. The others still read the head.
- **`PUT /store` is an edit,** and gives its blank nodes new labels.
- **The filter's passes** read every staged chunk of the files concerned. A fingerprint for each chunk would skip most.
