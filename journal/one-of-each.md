# A crate for OWL's readers, one parser of dates, and one XXH3

## The readers
Nearly every crate depends on `rdf`, so a mended tag of OBO compiled them all. The readers of OWL's syntaxes, OBO and SSSOM are now the crate `owl`.

| option | outcome |
|---|---|
| `rdf` depends on `owl` | A change would still compile everything above `rdf`. |
| Pass the reader to `Pieces` and `Source` | `ingest`, `http`, `server`, `client` and the sandbox's task would each carry a value that is always the same. |
| **The program installs the reader** | Chosen. `rdf::reader::install` holds one function, as `sandbox::use_executable` holds one path. Only `cli` and `python` depend on `owl`. |

The price is a global. A program that forgets it refuses such a file with a plain message. The XML scanner stays in `rdf`, since RDF/XML needs it too.
The tests that compare all syntaxes moved along, because only `owl` has all the readers.

## Dates
Rules had an exact parser of regular expressions, since the library refuses valid texts and has few digits. Expressions and shapes had the library's parsers. So `"P1DT"^^xsd:duration` was ill-typed, and yet had a value.

We kept the exact one, as `expression/calendar/temporal`, and wrote it without regular expressions, since queries now parse each row's date with it. The library still adds, compares and prints.
It has no public constructor from fields, so values are made in its form for storage, and a test compares those with what its parsers give. To drop the library would have meant writing the arithmetic and the printing anew, for no gain to a user.

| ns for one text, in three runs | the library | ours |
|---|---|---|
| `2020-02-29T12:30:01Z` | 180, 123, 155 | 154, 108, 138 |
| `2020-02-29` | 103, 66, 89 | 95, 94, 81 |

These and the next figures are each the best of 15 turns of a small optimised program, on a crowded machine.

## XXH3
Two files used `twox-hash` for speed, and all others `xxhash-rust`. Both gave the same hashes for every length up to 3,000 bytes and for 1 MiB, under three seeds, so nothing stored changes. The tests that open the disks and backups of earlier releases check that too.

| ns, in three runs | `twox-hash` | `xxhash-rust` |
|---|---|---|
| a row of 48 bytes | 15.2, 15.4, 11.0 | 14.0, 14.9, 10.8 |
| each KiB of a file | 71, 74, 48 | 121, 120, 85 |

`twox-hash` is faster on files, since it picks AVX2 at run time. But it lacks the constant XXH32 that the engine needs, and the fuzzers' stand-in replaces the other. So it went.
By these figures, 16 million triples, at 61 bytes each and hashed twice, cost about 0.1 s more of their 28 s of CPU. [An earlier profile](first-run-cpu.md) credited it with another 0.1 s on rows, which the small program does not show. Neither was measured in a whole run.
It [came back](mapped-files.md) for blocks and files, once reading a block had become cheap.
