# Staging a file: fewer bytes, and fewer wrong guesses

**The problem.** A night of dumps took 0.79 and 0.84 of a first load's CPU, against bounds of 0.5 and 0.7, and over half of that was spent before any comparing: unpack, parse, hash, write.
Staging also wrote 36 to 45 bytes for each row. That is 11 GB a machine at the target, which did not fit beside its stores.

The floor is unpacking: `zstd -t` takes 98 ns a row of the generated dumps on the same busy core. The machine has AVX2, no counters of instructions, and had a load of 100 to 200, so all times were taken old and new in turn.

## What is kept of a file
| option | bytes a row | |
|---|--:|---|
| The delivered bytes, read again for the suspects | 11, and the entries | Suspects lie in every piece, so all is unpacked twice: 100 ns more, or 150 for gzip. A plain `.nt` would keep 150 bytes, and other syntaxes be parsed twice. Not built. |
| Hash lines without numbering their terms, and parse only suspects | the same | By estimate it spares as much as that second unpacking costs. The filter must see terms, and a bad line would be found only while comparing. Not built. |
| Chunks as they are stored | 5 | About 150 ns to encode. Not built. |
| A frame for each predicate, and positions of two bytes | 27 to 35 | As it was. One odd term shortens a frame for 2,048 terms. |
| **Front coding, and a byte for each position** | **11.3 to 11.8** | Built: `rdf/packing/front_coded`. |

A term is written as what it does not share, at either end, with the last term of its namespace or datatype. Two vector comparisons find that. Such terms cannot be read one by one, but to unpack all of them is no slower than stepping through the old heads was.
The positions have the byte codes of stored chunks, without zstd. That costs 11 ns and 7 to read, for 2.4 bytes. The disk decided.
With the entries and the roots of blank nodes, a staged file has 19 bytes a row without blank nodes, and about 15 with them. Seven of the 19 are the subjects' entries.

## Parsing
The parser looked each term up, and branched on whether it was new, blank or a literal. Those branches come at the end of a chain of loads. Now it takes 42 lines at a time, and does each step for all their words (`rdf/lines/batch`):
hash; claim a position by the tag alone; sort the words into lists; append the new ones; check each list. At the first word that fails, the later claims are taken back, and that line goes the old way.

- A blank node is looked up as it is written, and gets its scope only when it is new. Before, each mention was copied twice.
- The graph's name was compared for each row, and is now compared once for a batch.
- Where seven words in eight fit 64 bytes, only those are hashed and compared. Elsewhere a branch on the length would cost more than the second block.

| ns a row on one core, pieces of 2 MiB | read and unpack | parse | hash and pack | write | read back |
|---|--:|--:|--:|--:|--:|
| `named`, before | 89, 94 | 114, 116 | 55, 61 | 16, 16 | 26, 29 |
| with batches and front coding | 90, 92 | 98, 101 | 52, 52 | 11, 11 | 20, 20 |
| `blank`, before | 77, 78 | 153, 154 | 57, 57 | 30, 30 | 26, 27 |
| with batches and front coding | 76, 80 | 105, 109 | 58, 57 | 27, 29 | 20, 19 |

Each figure is the least of three turns of `difference/examples/staging`. In a later pair of runs, the short block took parsing from 107 and 110 to 96 and 98 without blank nodes, and from 103 and 117 to 101 and 106 with them.
The terms and rows are hashed without branches too, to the same values. That pays for the dearer packing in the same column, and the head gains from it as well.

**A wrong guess.** We had counted 350 instructions a line, and expected 45 ns. The profile is flat: cutting 25%, tags 22%, comparing 19%, checking new terms 12%, claims 9%, lists 8%. So wrong guesses were a smaller part than we thought,
and the rest is unaligned loads and checks of bounds. Pieces of 512 KiB, to stay in the second cache, were slower than those of 2 MiB, and 32 MiB hardly slower.

**Threads.** One thread cut a piece, and another parsed and freed it. Now up to four each parse what they have themselves read. No pool of buffers was built, since the allocator then hands the same thread the same block.
A release of one file now gets the small pieces too.

## RDF/XML
UniProt is published in it. Each tag was read twice, by our scanner and by the library, which resolves and checks every name anew. `document/xml_plain` reads the few forms that dumps have, and reports no mistakes.
From the first child of the root that it cannot take, the old path reads the rest, after the document's head and the `rdf:ID`s so far. A property test holds triples, order, numbers of blank nodes, and errors with their lines and columns against that path.

| not built | why |
|---|---|
| Falling back for one child only | A new parser must be told all earlier ids, each time. |
| Pieces for all cores | Unlabelled nodes are numbered through the file, and entities need the sandbox. A dump has many files. |

## Measured together
`benchmarks.dumps` with four nodes and 20 million triples, on `fast` builds that also have [the new comparison](comparing-at-scale.md). The nodes shared three or four cores with compilers, at a load of 100 to 450, and `blank` had its files in memory.
The first turn is of about e060f8f1 with seed 47, and the second of about 3ce20984 with seed 48. The second was cut short for lack of time, so it has one unit and no fingerprints. All answers were right.

| | `named`, first | second | `blank`, first | second |
|---|--:|--:|--:|--:|
| nights | 10 | 10 | 10 | 9 |
| the unit, CPU s | 24.7 | 23.9 | 26.6 | 26.5 |
| the cheapest night; the dearest | 14.3; 18.4 | 13.6; 17.9 | 16.4; 19.5 | 15.0; 19.7 |
| the dearest over the unit | **0.75** | **0.75** | **0.73** | **0.74** |

**The bounds of 0.5 and 0.7 are still missed.** Sending a night takes 11 to 15 s, and its run 3 to 6. Staging alone is about 250 ns a row on one core, or 5 s. The profile has no symbol over 4% beside parsing (16%) and unpacking (15%).

| one night's `ingest`, the nodes' CPU s | before this entry and the new comparison | after |
|---|--:|--:|
| `named`, 20 million, nights 1 and 2 | 12.4, 15.3 | 11.3, 13.0 |
| `named` as gzip, 4 million | 3.0, 3.4, 2.9, 3.1 | 3.4, 2.9, 2.8, 3.4 |
| `blank`, shuffled, 4 million | 6.0, 5.5, 5.8, 6.5 | 7.3, 6.2, 5.9, 6.5 |
| `blank`, 20 million, `--memory 192MiB` | 21.1 | 17.6 |

- **Shuffled files gained nothing, and may have lost.** They still write 126 bytes a row, on both sides together.
- **The guess about the allocator is wrong for small nodes,** which give memory back after 10 ms. They had 1.4 million page faults in a night, where nodes of 3 GiB have 170,000. Buffers that are kept would pay there.
- The three pairs of real releases gave the same rows as [before](difference.md), and the fingerprint of a fresh closure.
- DuckDB's bare difference of two such dumps took 47.5 CPU s from `.zst` and 42.4 from plain text, with 10 GB of memory, once each.
- A plain `ingest` of 1.26 million triples as `.rdf.gz` took 5,237 to 5,578 ns each before, and 1,685 to 1,843 now. As `.nt.gz` it takes 562 to 720, as before. So the ratio fell from about 9 to 2.4, 2.9 and 3.0.
  It was 3.0 to 3.6 until the node hashed a document's terms where they lie, and fetched their slots ahead.

## What is left
- One node still parses a release that is one file. To deal it out, structures would have to be found across nodes.
- Shuffled lines have an entry for nearly each row, and share little with their neighbours.
- OBO and JSON-LD are as slow as before.
