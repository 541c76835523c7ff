# Input was altered, and ordinary files were refused

## Altered, with status 0
| shown by | cause | fix |
|---|---|---|
| `input-obo-not-utf8-is-altered` | `from_utf8_lossy`, on purpose: the OWL API is as lenient. Müller and Möller became one class. | The strict reader that JSON-LD and SSSOM use. An old file with a stray byte is now refused with its line. |
| `input-jsonld-drops-statements` | `serde_json::Value` keeps the last value of a repeated key. | One pass before it refuses a repeated key, with its line. |
| `input-blank-graph-escapes-its-graph` | A blank graph name meant the unnamed graph, even in a request for another. | It counts as no name. `--skip-bad-lines` had used `_:g` to say "unnamed", and now says `urn:tessera:unnamed`. |
| `export -o x.nq` | Only the ending for compression was looked at. | See below. |

We read every lossy conversion in the workspace. The others that met users' bytes were the names of OWL/XML's elements and attributes, and the paths in a
`catalog-v001.xml`. The first is strict now, and a path stays bytes. The rest make messages, guess a syntax, or show stored terms, which are valid UTF-8.

**More of JSON-LD.** Random documents against PyLD, about 3,000 that both accepted, showed more than the three reported constructs. The parser flattens arrays in any
explicit `@list`, takes the objects of an array for maps, drops a string in an `@id` map, and keeps `@included` and `@reverse` below a key that is not defined. All are refused.
For the last we had looked for triples about the key's value. Now the document is read again without such keys, and must give as many triples.
Two differences are PyLD's, by the standard's algorithm: `"@list": null` is an empty list, and `"@type": "@json"` comes before a map container.

**Endings of output.** Writing each format was rejected: the closure has no graphs to put in `.nq`, and Parquet would be a large dependency. A list of allowed endings was rejected too, since
`closure.tmp` and `closure.2026-01-01` have always worked. So an ending is refused if it names a format that tessera reads, or one of some forty others.

## Refused, though sound
- **`.bz2` and `.xz`** are unpacked by the command, and not by the node. HTTP has no encoding for them, and a node would spend a core on each upload, outside the sandbox.
  Streams may follow each other, and zeros after a `.gz` or `.bz2` are padding.
- **A window of over 128 MiB** is still refused, but by its name. To read `zstd --long=31` would take 2 GiB, whatever `--memory` says.
- **XML** is decoded by `encoding_rs` as it declares. That library reads ISO-8859-1 as Windows-1252, as browsers do, and XML parsers do not. So ISO-8859-1 is mapped byte by byte.
- **RDF 1.2** is told by the text at the parser's error. The parser's messages did not do: for N-Triples they do not name the token. RDF/XML's `rdf:annotation`
  and JSON-LD's `@annotation` were no errors at all, but an ordinary property and an ignored key.
- **SSSOM**: a mapping of a literal has no triple. We also saved a sample of each of the eleven formats again in the ways that people and spreadsheets do, 209 files in all. Three ordinary
  forms were refused, all of SSSOM: blank rows, rows of tabs, and a header in capitals. That led to a silent misreading: a column `Predicate_Modifier` was passed over, so a denial became a mapping.
