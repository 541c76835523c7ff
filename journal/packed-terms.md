# Terms packed once, from the chunk to the dictionary

## The problem
A profile of a first run gave 476 ns of a generated triple's 2,480 to taking terms from the parsed chunk to their dictionary, and 1,222 of 4,068 on data with long literals. A term was compressed
three times (zstd for the chunk, zstd for the wire, [FSST](symbols.md) for the dictionary), and hashed for its partition, for the owner's table and for the index. The aim was to compress it once.
The catch is bytes. A chunk lies on three disks, so it may not grow, while a dictionary must give up a single term without unpacking its neighbours.

## Method
`crates/store/examples/terms` (c7df08b2 for the options, 94fe1c39 for the result) runs the old and the new path in one process, on one core, with chunks of 32 MiB and 32 partitions, and checks that every text comes back.
The inputs are 2 million lines of the generator and of five other shapes, the generator's lines shuffled, LUBM(1) repeated for 15 universities, and the Gene Ontology.
Times are ns of the thread's CPU for a triple. The machine was crowded (load 100 to 300), so only figures within one table compare. With so few terms in a partition, training FSST is a large part of both dictionaries.

## Options for a chunk's terms
Bytes for a triple, and ns to write:

| | generated | taxa | cohort | xrefs | signal | lineage | shuffled | LUBM | GO |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| zstd over the text, as in 0.3 | 5.8, 54 | 20.1, 154 | 6.7, 49 | 5.4, 57 | 4.6, 43 | 5.0, 44 | 11.9, 115 | 0.6, 14 | 9.8, 79 |
| namespaces and one FSST table for the chunk | 6.5, 67 | 30.6, 236 | 8.9, 74 | 9.6, 80 | 9.1, 67 | 10.2, 77 | 13.2, 130 | 2.9, 26 | 17.0, 129 |
| the same, and zstd over the codes | 5.3, 81 | 21.5, 327 | 7.4, 98 | 5.4, 104 | 5.4, 94 | 6.4, 102 | 10.9, 159 | 0.6, 33 | 10.8, 175 |
| frames, and zstd over the bodies as text | 5.2, 60 | 19.2, 181 | 5.8, 41 | 2.7, 47 | 4.1, 44 | 4.3, 46 | 9.3, 98 | 0.4, 18 | 9.4, 105 |
| frames, and codes in a few bits | 10.6, 25 | 30.6, 77 | 5.6, 33 | 7.6, 44 | 6.8, 28 | 6.8, 34 | 14.6, 63 | 6.0, 12 | 18.4, 52 |
| **the same, and zstd over that** | 5.0, 54 | 20.2, 152 | 5.4, 40 | 3.5, 64 | 4.6, 38 | 4.2, 50 | 8.8, 97 | 0.6, 18 | 8.7, 95 |

- **No form that is read term by term is small enough for a chunk.** An accession comes again in a label, an IRI and a mnemonic, and only LZ sees that. So "stored as it is" lost, and zstd stays, over far fewer bytes.
- **FSST is the wrong tool for identifiers.** It is slower than zstd on them, and larger than fixed bits. A table for each chunk has a second fault: each partition would need each chunk's table.
- **Grouping a chunk's terms by hash** made whole chunks 8.5, 25.6, 10.2, 11.5, 7.2 and 11.9 bytes, against 6.6, 21.4, 8.3, 6.7, 5.9 and 6.8, and doubled LUBM's. It parts terms that are alike, and triples can no longer say "the next new term".
- **Keeping the chunk, and packing at the loader** (c7df08b2) works, but pays for cutting on top of the old chunk, and leaves chunks as large as they were.
- Bodies as text are a little smaller on four shapes. Packed bodies won because they need no further work on the wire or in the dictionary.

## What was built
- A term is a **frame** (a start and an end) and a **body**. Frames are found in one pass (`rdf/packing/cutter`). They reach past the namespace, to `NCBITaxon_00` or `"InChIKey=`, and take in the datatype.
- A body that is a code takes 2 to 6 bits a letter in one of six fixed **alphabets**, or 16 bytes if it is a UUID. That needs no table, so the bytes pass from chunk to message to dictionary, and only the frame's number changes.
  The identifiers of our own generator and workloads are in Crockford's base 32, which is one of the six. Identifiers with all 36 characters take a fifth more, and those in mixed case are text.
- **The owner has no hash table.** It hashes each term once, with `term_hash`, and radix-sorts the hashes. That one sort finds the repeats, orders the look-ups in older indexes, and orders the new index.
  Terms with one hash are sorted by text, so crafted collisions cost n log n, and no secret seed is needed.
- **Triples** take one byte for each position (a distance, "as above", or a place in a cache of 128), and wait for their ids as they were saved: 0.7 to 1.8 bytes, where they took 9. A sample of subjects is saved beside them, so that finding hubs does not read them twice.
- Chunk version 3 is tagged sections, and a message of terms is its first four.

## What it gave
ns for a triple, old and new. This is one run. In two before the change for LUBM (see below), the other ratios of the totals were within 0.15 of these.
The profile's limit for these stages is 163 ns against 476, or 2.9 times. This reaches 1.2 on generated data and up to 1.9 elsewhere, and LUBM is 7% slower.

| | generated | taxa | cohort | xrefs | signal | lineage | shuffled | LUBM | GO |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| write the chunk | 116, 120 | 257, 255 | 124, 85 | 157, 116 | 123, 93 | 125, 109 | 227, 190 | 63, 58 | 172, 149 |
| read it | 47, 25 | 118, 49 | 50, 16 | 93, 23 | 49, 25 | 66, 24 | 141, 30 | 33, 20 | 61, 29 |
| route and encode messages | 130, 104 | 212, 176 | 84, 48 | 149, 84 | 95, 73 | 111, 68 | 188, 161 | 40, 60 | 119, 139 |
| decode them, find repeats | 61, 64 | 90, 115 | 47, 52 | 93, 94 | 50, 72 | 75, 71 | 182, 168 | 27, 38 | 70, 91 |
| dictionary and index | 133, 94 | 301, 85 | 128, 29 | 162, 39 | 48, 33 | 157, 33 | 140, 124 | 67, 70 | 426, 259 |
| **all** | 486, 408 | 978, 680 | 433, 230 | 653, 356 | 366, 297 | 534, 303 | 878, 672 | 230, 247 | 849, 667 |
| bytes: chunk | 6.6, 5.3 | 21.4, 20.0 | 8.3, 5.9 | 6.7, 3.7 | 5.9, 5.4 | 6.8, 4.5 | 14.0, 9.8 | 2.1, 1.6 | 11.5, 9.2 |
| bytes: messages | 6.8, 4.9 | 33.6, 21.2 | 10.9, 5.0 | 10.2, 6.5 | 6.5, 4.4 | 10.6, 5.8 | 14.2, 8.1 | 1.6, 1.4 | 16.4, 9.7 |
| bytes: dictionary and index | 9.0, 7.4 | 31.0, 24.6 | 9.2, 6.8 | 12.6, 10.7 | 2.6, 1.9 | 12.9, 9.8 | 9.0, 7.4 | 4.6, 4.4 | 18.2, 14.8 |

### In the product
Four nodes of one worker, 3 million triples, old and new at once on the same four cores, with every expected answer right. Times are the nodes' CPU. Old is d0e7b0c0. New also has that day's change of the segment's container.

| | generated | taxa | cohort | xrefs | signal | lineage | shuffled |
|---|--:|--:|--:|--:|--:|--:|--:|
| ingest, ns | 797, 967 | 1563, 1590 | 1097, 1027 | 1000, 903 | 1261, 1207 | 1049, 1016 | 1543, 1463 |
| first run, ns | 2027, 1837 | 2690, 2420 | 1777, 1547 | 2622, 2207 | 1856, 1543 | 3564, 3351 | 2797, 2723 |
| bytes: a copy of the chunks | 4.8, 4.0 | 20.7, 19.3 | 8.1, 5.8 | 6.6, 3.6 | 5.5, 5.0 | 6.8, 4.5 | 14.2, 9.2 |
| bytes: a copy of the closure | 25.6, 23.8 | 61.7, 54.3 | 29.5, 27.1 | 45.2, 43.6 | 20.5, 20.0 | 48.0, 44.9 | 29.4, 30.6 |
| bytes shipped in loading | 9.0, 7.8 | 29.6, 20.7 | 12.5, 8.2 | 18.4, 15.7 | 9.3, 8.0 | 19.8, 16.3 | 18.4, 13.4 |
| a night, CPU s | 1.41, 1.66 | 0.42, 0.40 | 0.57, 0.50 | 1.26, 1.30 | 0.38, 0.34 | 3.73, 3.37 | 1.82, 1.99 |

The bytes are firm, but for the closure's, which depend on when merges end. **The times are one pair each, and the noise is as large as the gain.** Two more pairs of generated first runs gave 2,160 against 2,253 and 2,030 against 2,010,
and one more of taxa 2,266 against 2,230. Generated nights were 9 to 18% dearer in three pairs, and level in a fourth. In a profile of that fourth, terms took 2% of the night in both builds. A quiet machine should settle it.

## What failed, and wrong guesses
- I expected the owner's hash table to be the cost, and prefetching the cure. It was mostly text being compressed.
- **LUBM got slower at first** (291 against 241). It has a frame for each professor's publications, so a message held about one frame for each term. After the first 64 frames, a frame now needs 24 terms. That made LUBM nearly level, and its chunks 1.6 bytes instead of 1.4.
- Keeping triples as saved first meant decoding them twice, at 20 ns each time, which cost more than it saved.
- Tables of letter pairs, fixed-size copies, and unpacking 32 terms before hashing any, all together, gained nothing that showed above the noise. Unpacking and hashing still take about 80 ns a term on this crowded machine. I suspect mispredicted branches, and have not counted them.
- zstd level 1 on the wire took the same time as level -1, and gave 2 to 14% fewer bytes.
- Sorting keeps repeats in memory, which the hash table did not. On shuffled lines a portion would have ended early, so a full list now drops its repeats and goes on.

## What is left
- **Free text is still compressed three times,** which is why the generator, with its names and titles, gains least. One FSST table for a whole batch would spare the wire's zstd and move FSST to the upload.
  From the first table I estimate 35 ns of a generated triple, and nothing on four shapes. It needs tables that are broadcast, and a dictionary whose records name theirs.
- **A term is unpacked and hashed twice,** by the loader and by the owner. Sending the hash would add 4 bytes to a term of about 9, which costs more on the design link than it saves.
- `Chunk::decode`, which only readers of batches use now, is no quicker than before.
- **The index is unchanged,** at about 5.7 bytes a term, and is now nearly half of a dictionary of identifiers. `DistinctTerms::keys` is already in the order that a compact index needs.
- Training FSST takes 1 to 2 ms for each dictionary that has text, however small. One worker's partitions could share a table.
- A very short chunk has no frames for its first terms. If a run loads thousands of those, its dictionary has them as text without their namespaces.
