# Data comes in and goes out as people have it

## The problem
A trial as a biobank's data engineer found no command that dumps the user's own data with its graphs, and none that reads or writes a table.
The converter before an ingest took two to nine times as long as the ingest, and pandas read the drug code `00088222033` from CSV as a number.

## The way out
- **Asserted quads** come from the stored quads, a partition at a time. Exact graphs use the index of graphs. A pattern with `*` names the graphs of each page, so any number of graphs works in fixed memory.
- **Inferred triples** are the export less the asserted ones. An entry's flag decides, unless one of its terms has aliases. Only those lines are looked up, by the code that `diff --inferred` had.
- **TriG has one line for each quad.** Blocks would be shorter, but threads share the output, and the audit log counts lines.
- **A closure is not written as quads.** Putting what is inferred into the default graph would be a guess, and such a dump would assert it when loaded again.

| Parquet | why, or why not |
|---|---|
| In the node, as a format of `/sparql` | The schema comes first, so the node would have to hold the whole answer. Every node would link the library. |
| Types from the first rows | One later value that does not fit fails the query at its end, or is changed. |
| **In the command, in two passes over a compressed scratch file** | Chosen. A column gets a type only if every value has it exactly. So HTTP has no Parquet. |

The library is used without Arrow. Its release 60 needs a second copy of zstd, so it is release 59.
`tower-http`'s compression was tried first. It also brought that second zstd, and four further crates for gzip, whose features would have applied to the parser of dumps. The layer is now 80 lines on the encoders that were there.

## Sources where they lie
The command turns folders and addresses into plain files, and the rest of `ingest` is as it was: ids by content, staging, and going on after a failure.

| option | why, or why not |
|---|---|
| Stream each download to a node | A file is read for its id, its imports and each try. A release with one changed file needs the others too. |
| ETags in the batch's record, and no copy | It saves a download only if *no* file has changed, and puts addresses where no purge reaches. |
| One cache for all addresses | Addresses with dates would fill the disk, and keep erased people for ever. |
| **A mirror for each graph, which has only the last command's files** | Chosen. It costs the disk of one delivery. The addresses and ETags are recorded there, and not in the cluster. |

- `Last-Modified` is not used. A file that is rolled back has an older date, to which servers answer 304.
- The query is part of a file's identity, as a hash. So a signed address is fetched each time, but two resources never share an ETag by chance.
- An answer without a length ends like one that is cut, so it is refused unless it is compressed.
- A file of unknown format in a folder is refused. It may be `part-3.nt.tmp`, and leaving it out would delete its rows from the release.

## Tables
One thread cuts a file into batches, all threads map them, and the lines are written in the table's order. So the same tables give the same bytes, and `ingest` knows them by their hash like any file.
The plan was to go straight into chunks. That would have been a second path through `ingest`, with its own ids, retries and limits. The triples go through one compressed file of N-Triples instead.

- **Joins** deal both sides into 512 buckets on disk, and hold the parents of one bucket. The sorter of `spill` takes only records of one size, and keys are text.
- **The mapping tells the header and the delimiter,** since it names the columns. So nothing is sniffed.
- **The `csv` crate takes a quote that is never closed for one long field,** and says nothing. In the last column the row even has the right width, and the rest of the file is lost. A mark after the file shows that.
- **`serde_json` rounds an integer beyond 64 bits.** Its feature against that would change every crate's JSON, so such a number is refused.
- **A table without rows first got only a warning,** since many of a hospital's tables are always empty. An independent test showed that a JSON file which holds only an error then halves a release, with status 0. It is now refused, unless the sender names that table.
- Of 38 variants of a table as spreadsheets save it, none was misread. Two ordinary ones were refused at first, with a header in capitals and with spaces after the commas, and are now read.

All 85 cases of RML-Core pass, and 21 of the 33 cases of sources. The other twelve are refused by name: seven have XML, two databases, and three archives.

## Speed
All figures are CPU seconds of the command and the nodes together, on three cores of a machine that was busy with other work, with the `fast` profile. Old and new ran in turn.

**Tables.** Two synthetic tables of 48 MB, with uneven keys and one join, give 4,980,380 triples. Sorted, those are the same bytes as Morph-KGC 2.10's.

| | CPU | wall |
|---|--:|--:|
| Morph-KGC, mapping alone, three processes | 29.6; 31.1 | 33.4; 33.7 |
| `ingest --map --replace`, to one node | 4.2; 3.9 | 4.3; 3.3 |
| `tessera map` alone | 1.9 | 2.0 |

That is 0.14 and 0.13 of the CPU, where 0.2 was needed and 0.1 the aim. zstd takes a sixth of the command's share, which going straight into chunks would save. Ten times the rows took 85 MB of memory in place of 71.

**Exports.** 6 million generated triples on three nodes, whose canonical closure has 13.6 million lines and 2.2 GB.

| | CPU | µs a line |
|---|--:|--:|
| 0.5, `export --canonical` | 8.1; 7.9; 9.3; 9.9 | 0.58 to 0.73 |
| now | 6.5; 7.1; 7.8; 9.8 | 0.48 to 0.72 |
| 0.5, `GET /store` | 12.0 | 2.0 |
| now, beside the last two exports | 3.7; 3.8 | 0.62 to 0.64 |
| `export --asserted`, likewise | 3.9; 4.3 | 0.65 to 0.71 |
| the same as Parquet (45 MB, from 990 MB) | 10.1 | 1.7 |
| `GET /store` with zstd (52 MB) | 4.3 | 0.71 |

A large graph of `/store` is now an export, which is all of its gain. A small one stays a query, so that an editor does not wait behind eight long exports.

**The export itself misses its target of 0.6,** at 0.80 to 0.99. These went in together, and the noise was larger than any one of them: names looked up for 64 rows at a time, repeats left out before the sort, a vectorised sort, and no buffer that grows.
- The guess was that the table of names was the gap, with 13% of the nodes' time in its cache misses. Batching left that at 13%.
- A table of our own with prefetching (f77cf4c3) left it at 12% and added 3% for the prefetches, for 0.86 to 0.89. It was dropped.
- The limit is the text. Sending and receiving 2.2 GB through the kernel is about 0.3 of 0.5's CPU, and copying it within the node 0.1. zstd costs more than it saves on one machine.
  To go under 0.6, the node must send the command something shorter than lines, such as each term without the start that it shares with the line before. That was not built, since no other client would gain.
