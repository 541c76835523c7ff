# Nights as whole dumps: the generator, the benchmark and the starting point

**The problem.** Publishers send everything again each night, in many files and with new blank node labels. Nothing here could make such a night at scale.
`generate --source` has one kind of structure, of one node, and keeps each entry in its file. A design that is tuned on that could rely on three things that real dumps do not give.

## The generator
| option | |
|---|---|
| Write the base of the existing graph and all its nights, less their deletions | It has the hard reasoning and its answers. But it only deletes from the base, changes nothing inside a structure, and has few blank nodes. Several answers are dropped after a random deletion. Not built. |
| Replay each night's changes for each entry | The cost of a file grows with the night's number. Not built. |
| **Give everything that recurs a period and a phase** | Built. A piece's version in any night is one division, and the rates are exact. The schema, terms, text, random numbers and the form of the answers are the existing generator's. |

The price is that the reasoning is light: there is no flood and no giant clique. `--real-nights` remains the test of those.

- **Both shapes are one graph.** `named` has an IRI wherever `blank` has a blank node. `tessera diff` shows inferred rows too, and their true number would be hard to know by construction. But the `named` nights can be sent as patches, and the diff of that cluster is the true difference of both closures.
- **There are two true differences.** Night 1 of 20,170,468 triples brings 254,560 and takes 117,627. Another 50,885 stay in structures of which a value changes. A design that recognises only whole structures deletes and adds those too, which is 1.27 times the rows. To get below that, it must match nodes within changed structures.
- **A label tells nothing.** It is made of the entry's place in tonight's order and a counter that starts at any node. Labels do not restart in each file, so that the files can be joined for release 0.5. So this graph does not test that labels are local to a file.
- **The fingerprint treats all blank nodes alike,** and would not notice two structures whose nodes were crossed. So some answers follow links: the lengths of ranges, and the pairs of steps in a cycle. All answers are counts or sums, which add up over the parts.

| one core, a 1,200th of night 10 of 12 billion (10.7 million triples), one run each on a crowded machine | CPU s | memory |
|---|--:|--:|
| `blank`; `named` | 2.1; 2.3 | 3 MB |
| `blank --shuffled` | 3.7 | 34 MB |
| the patch; the answers; the difference | 0.5; 0.7; 0.8 | 3 MB |
| `zstd -1` of `blank`, to 10.4 bytes a triple | 4.5 | |

So the text comes at 5 million triples a second, and a compressed file at 1.6 million: under three minutes for one machine's 250 million.
`zstd --fast=7` takes a third less time for files that are 65% larger. No publisher sends those, so the level stayed at 1.

## The starting point
The method is `python3 -m benchmarks.dumps` ([its figures](../benchmarks/README.md#nights-of-whole-dumps)): four nodes of two workers and 3 GiB, on nine cores of a machine whose load was about 100.
Each column is one run. Release 0.5 got each night as one joined file, which is its best case. Every answer and every fingerprint was right, and no night was a rebuild.

| release 0.5 against itself | `named`, 20 million | `named`, 2 million | `blank`, 2 million | must |
|---|--:|--:|--:|--:|
| the unit, CPU s; its other measurement over that | 33.1; 1.05 | 4.5; 1.15 | 5.2; 1.04 | |
| the first release | 1.15 | 1.07 | 1.21 | |
| the dearest night | **1.37** | 1.50 | **3.03** | 0.5; 0.7 |
| the same in ns for each delivered triple | 2,216 | 3,291 | 7,721 | |
| the dearest night as a patch | 0.20 | 0.57 | 0.51 | |
| disks after night 10 | **4.52** | 4.97 | 4.26 | 1.5 |
| the same after patches | 1.44 | 1.89 | 1.70 | |
| backup | **11.4** | 11.4 | 11.6 | 2.5 |
| rebuild | **7.0** | 3.7 | 3.6 | 1.3 |
| rows in `diff` | 1.00 | 1.00 | 1.46 | 2 |

A test build with [releases of many files](sources-and-edits.md) took the 16 files as they are, at 500,000 triples. Its answers and fingerprints were right in both shapes, and no night was a rebuild.
Its backup grew 11.3 and 11.7 times, and `blank` had 1.35 times the rows in `diff`. The CPU of such a build says nothing.
[The figures with stored differences](difference.md#speed) came later. Not yet measured: 17 bytes a triple, which needs 64 million.

What these runs taught:
- **Two million triples are too few to judge by.** There a night as a patch costs 0.5 to 0.6 units, and at 20 million 0.2. Much of it does not grow with the data.
- **Storing only differences will just meet the bound for disks, and miss the aim.** Ten nights as patches take 20 million triples from 874 MB to 1,259, which is 1.44. The graph itself has grown by 6.5%.
  `admin keep-changes 0s` brings that to 1,093 MB, or 1.25, and keeping two versions for three frees nothing more. The benchmark holds ten nights of changes, where a real week has seven. A list of hashes would come on top: 4 bytes a triple, in three copies, are another 0.27.
- **The scrubber lands in some nights.** It reads all files about once a minute, which is the spike in `read_mb`. It stays on, since the defaults are what counts.
- Work that a node puts off for more than four quiet seconds is not counted in its night.

**A mistake.** The benchmark starts several clusters in turn on the same ports. Between two of them something else took the ports, and `init` was refused by a cluster that was not ours.
With equal rules it would have been accepted, and the data would have followed. The benchmarks' cluster now refuses to start on ports that are taken.
