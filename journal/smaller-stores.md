# Stores that fit their disks

**The problem.** With 250 million rows a machine, a first load took 15.6 GB of 24, each night added 0.4 to 0.6, and a release needed 6 more while it was compared. In one trial the fourth night did not fit, and in the next the second.

## Where the bytes were
`generate --dump blank`, 12 million rows on four nodes. Bytes for a row, on all disks, so with three copies of the chunks and two of the closure.

| | 4 files | 96 files | 96 files, now | what a night added, 4 files |
|---|--:|--:|--:|--:|
| chunks | 14.3 | 14.3 | 13.9 | 0.40 |
| the text of terms | 11.3 | **17.7** | **5.2** | 0.17 |
| their index | 4.1 | 4.1 | 4.1 | 0.06 |
| entries by subject; by object | 9.9; 7.3 | 9.4; 6.6 | 9.3; 6.6 | 0.28; 0.24 |
| quads | 0.3 | 0.2 | 0.2 | 0.08 |
| the tables of blocks | 0.9 | 0.7 | 0.7 | 0.02 |
| all | 47.6 | 53.1 | **40.1** | 1.25 |

The parts of the first column are those of one partition. Kept versions took nothing of their own, since no merge passes them. On 48 machines all disks were within 0.1 GB of each other, and terms were 47% of a partition of 620 MB.

**The first guess was the entries, and was wrong.** The second column came from sending as many files as a cluster does. A blank node's label begins with 30 bytes that name its file. Symbols of eight bytes learn four such scopes, but not 96, so a third of all bytes were those beginnings.

## Terms have stems
| option | outcome |
|---|---|
| Keep each scope as a frame | A table has room for 300, and 200 machines send 1,000 files. It also leaves the digits that neighbours share. Built as one half, since it shortens chunks and messages too. |
| Code each term against the one before | To read one, a reader must unpack those before it. And a partition gets every 400th label, so the neighbour shares hardly more than the whole stretch does. Dropped on paper. |
| Number blank nodes by their frames, as other terms are | A worker loads the chunks of many files in turn. The blank nodes would lose the order of the literals and IRIs that they link to, which is what makes those ids cheap. Dropped on paper. |
| **A block is stretches, each with a frame and a stem** | Built. A term is still unpacked by itself. Heads take only the bits that vary, so identifiers of one length have none, and are found without a search. |

IRIs, blank nodes and literals also get a table of symbols each. A hole belongs to any stretch, or a purge would cut the stretches to pieces. These were measured together:

| MB on all disks; CPU seconds | before | now |
|---|--:|--:|
| blank nodes, 12 million rows in 96 files | 638 | **481** |
| 6 million in 48 files | 309 | **233** |
| its first run; a night's run; a fingerprint | 5.6, 6.2; 1.2, 1.1; 5.3, 5.5 | 5.5, 5.8; 1.0, 1.3; 4.8, 4.8 |
| named nodes, 6 million | 260 | 243 |
| the same three | 5.6, 5.3; 1.2, 1.2; 4.5, 4.3 | 6.4, 5.4; 1.1, 1.0; 4.9, 4.6 |
| its scans of texts; 3,000 small queries | 2.5, 2.2; 10.6, 10.1 | 2.5, 2.5; 12.0, 10.3 |

Old and new ran side by side at a load of 300, twice, with equal fingerprints. The times are level within that noise, but the named nodes may be a few percent dearer: each code is now unpacked and packed again to find its stem.
At full size ids are wider, so the projection is 12.4 GB for 15.6. With a quarter of the rows, each of 48 machines had 3.13 GB after its first night. Four times that is 12.5, where the full size had 16.4.
Blocks that 0.6 wrote are read as they are, and shrink only in a purge or a load from the batches.

## What did not pay
These are sums over real segments, one of them from the 48 machines. None was built.

| | would save of all disks | |
|---|--:|---|
| Two widths in a group of entries, or Rice codes | 2% | 4 to 8% of the entries. Most of a value is its partition, and the distance between two partitions' counts of terms. Each probe would pay. |
| One list of classes for a whole run | 5% | `rdf:type` is 58% of the entries, and by subject half of its bits are each block's own list. Blocks would no longer stand alone, as messages and merges need. |
| Five bits less of each hash in the index | 1% | One new term in twenty would read a block of text. |
| zstd 3 or 7 for chunks | 2% or 4% | Twice or six times the CPU of compressing, for each first load and fold. |

## Growth
A night changes 2.5% of the rows and adds 0.6% to the graph. What it has added and deleted must stay for as long as its changes are kept. After that:

| | of the disks, a night | until now | now |
|---|--:|---|---|
| entries that went, and those that say so | 0.9% | until the later segments were as large as the oldest | until a sixteenth of the settled entries override others, or a fortieth if the disk has no room for a rebuild |
| rows of chunks | 0.6% | until a fold, for which a disk of 24 GB never had room | until a fold |
| the stamps of rows that went | 0.2% | for ever | until the first such merge after a fold |
| terms | 0.2% | for ever | **for ever** |

Thirty-two nights on 1.5 million rows, with `keep-changes 0s` and disks with room, once each. Both builds have stems, and ended with the same fingerprint.

| MB on all disks after night | 0 | 7 | 13 | 14 | 22 | 26 | 31 | 32 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| merges by size alone | 55 | 69 | 81 | 78 | 90 | 93 | 103 | 106 |
| now | 55 | 69 | 81 | 76 | 90 | 89 | 97 | 94 |

**So the stores still grow faster than the graph,** which gained 20%. Nothing can be freed in the first week, and then each kind of waste rises and falls with its own period.
After night 29 the files had 89 MB, where a fresh load would have about 64: 6 in nights that were not merged yet, 4 in chunks, 4 in stamps that had not been final at the last merge, and 4 in terms. Only the last has no bound. The catalog's log took 5 more.
The fortieth was not measured.

**The oldest segment** is merged with those that every kept version has, so nothing is left behind. [An earlier try](merging.md#nights-whose-changes-are-kept) went by sizes. That would also rewrite a closure that has only grown, and gain nothing. So the node reads how many entries override others, which each segment has in its directory.
It costs one rewriting of the closure about every tenth night, in the background, or every fourth on a short disk.

**Stamps** go if all of a triple's are of folded releases, and the last takes it away. A rebuild from the batches has none of those, and the states of corrections already ignore them. Two things were not obvious:
- A withdrawal loads the later folded releases again, without their rows. It can so take back a deletion and a later addition, and rely on the first addition, which lies in the oldest segment. So a history stays if a later segment has a quad of its triple. And a run that takes back a stamp now writes the whole history, since a merge may be under way.
- The first version dropped nothing of a first load, whose stamps say "reset" and not "supply". Only measuring showed that.

Four random histories of 70 releases, edits and withdrawals had the right rows after each step. They never held over 20,000 stamps, and one without this change reached 41,000.

**A fold** wanted its room beside a night's scratch files. But the old chain goes as soon as the new one is recorded, unless a tag or a draft needs it. So it now takes that room, and gives up if a release comes that needs it.

## Merges stand still during a night
After the first load on 48 machines, merges of 630 MB went on into the next night. The eleven slowest senders were those whose nodes were copying one, at about 40 s each, and two such copies held up the run by 25 s.
A merge had paused only for runs, and its copy not at all. Between two merges a node had also stood idle until the parts were collected, although 7 GB were free.

Now merges of over 8 MiB and their copies also wait while the node stages or compares a release, or has files that were staged within five minutes. A copy goes on by one part in 30 s, or its receiver would drop it. A disk with room does not wait for collection.
The gain can be seen only on those machines.

## Dead terms stay
Which terms are dead is known only once all partitions have been read, and any load may meanwhile find one and use its id. So [a purge](cleaning-a-closure.md) holds the runs, and writes a second closure.
To do it in a merge, each segment would have to list the old terms that its run has looked up. A term could then go if the oldest kept version does not use it, and no later segment of its own partition lists it. The merge would have to be refused if a version or a preview had come since.
That needs a new section, a bit for each term of the cluster, and a new condition in the catalog. A mistake erases a live term, and there was no time to test one. The three known issues of this kind stay.

## The 33rd machine
`scale-one-more-machine-moves-most-chunks` stays too. A placement in which sets split without moving their chunks is another placement, so the upgrade would move most chunks of each cluster of over 16 machines. Avoiding that needs the sets to be kept in the catalog. It was not tried.
