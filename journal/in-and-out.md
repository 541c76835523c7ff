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
