# A broken download destroys no data

## The problem
`curl -f URL > go.ttl` leaves an empty file when it fails, and `ingest --replace` then emptied the graph with status 0. The [first defence](bases-and-junk.md) was a list
of what error pages look like. A review tried 22 further shapes, and 8 still replaced the graph. No list can catch a file that is cut short at the end of a line.
Two neighbours lost data in the same way: an import whose file was not found had its graph emptied, and a patch that ended inside `TX` was applied.

## Judging by what would be left
`--replace` now refuses a file with under a tenth as many triples as its graph, unless it has `--force`.

| where to count | |
|---|---|
| On the node, by a parameter such as `?at-least=N` | Nothing is parsed twice, and files and pipes go one way. But a release is several batches, with the imports first. A refused ontology would leave its new imports beside its old self. |
| In the command, by parsing the whole file first | Doubles the parsing, which for RDF/XML is most of the upload. A pipe would have to be stored first. |
| **In the command, by parsing until a tenth has been seen** | A release of the usual size is parsed 1.1 times. All its files are judged before any is sent. A pipe is parsed as it passes, and the request is broken off if it ends too soon. |

These were reasoned about, and only the last was built. The HTTP API takes a replacement at its word, since `PUT` of an empty graph is standard.

**The size of the graph** must include batches that no version holds yet, or a graph would be unprotected until the next run. If nothing but replacements has been
saved since the graph's last one, that record has the size, and nothing is read. That is the nightly case. Otherwise one `COUNT` gives the published size, and the waiting
batches that add to the graph are added to it. I first meant to take their sizes from their records. But N-Quads of a million triples may have a hundred for this graph,
so such a batch is read. Repeats and waiting deletions make the size too large, which errs towards a refusal.

**Imports.** An ontology of three triples may import a million, and an error page of two triples is more than a tenth of three. It would drop the import, and empty that
graph. So a release that drops imports is also judged as a whole, by all its files against its graphs and the dropped ones. Moving to an import with a new IRI passes that.
An import whose file is missing is still an import, so its graph stays.

**What was deleted:** the tests for web pages, Git LFS pointers, empty JSON values, JSON without a keyword at its top, and files of only bad lines.
Three rules stay, since without them any XML, any JSON and any `word: text` is a document: RDF/XML declares RDF's namespace, JSON-LD defines one of its keys, and OBO has a stanza
or a known header. They also protect additions and the HTTP API. Without the last, `error: no such release` is two triples, and so enough for a graph of twenty.

**Not caught:** a file that is cut at the end of a line, after its first tenth. A compressed file, XML or JSON that is cut is always noticed.

## Patches
Rows are parsed in pieces on many threads, so no piece knows of an open `TX`. The reader that cuts the pieces follows `TX` and `TC`, which costs one more search for line ends, in
patches only. It fails at the end of the text. At first it failed at a second `TX`, but that hid an earlier error of syntax in the same piece.

## Tests
`a_replacement_leaves_a_tenth_of_its_graph_however_that_was_filled` and `a_broken_release_takes_nothing_from_its_imports` in `cli/tests/storage`, and
`a_patch_with_a_transaction_that_is_not_closed_is_refused` in `rdf/tests/changes`. Five older tests of imports released an empty file to drop an import. They now pass `--force`, or
release one triple. Two of them hung before that, as they wait for an upload that was no longer sent.
