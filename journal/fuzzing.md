# Fuzzing, and hostile uploads

## The fuzz targets
They are in [`fuzz/`](../fuzz), and `fuzz/run SECONDS` runs them. These runs used libFuzzer on one core each of a busy 32-core
machine, with overflow checks and debug assertions, without a sanitizer, and with inputs of up to 4 KiB.

| target | what it is given | minutes | executions | finds |
|---|---|---:|---:|---:|
| `rdf` | each input in all five formats, and as gzip and zstd | 6 | 1,955,654 | 0 |
| `rules` | Notation3 | 3 | 1,659,605 | 0 |
| `sparql` | text that is parsed and evaluated on a small graph | 11 | 1,106,522 | 0 |
| `chunk` | bytes before and behind the compression | 3 | 2,547,433 | 0 |
| `segment` | edits to two sound files and a packed run, which are then read | 8 | 5,588,409 | 2 |
| `frames` | bytes sent to the port for peers, with and without a secret | 3 | 828,546 | 0 |
| `messages` | requests, replies, catalogs, and commands that are then applied | 8 | 5,225,154 | 1 |

The counts are of runs that ended without a find. Coverage of `sparql` and `messages` was still growing at the end.

A checksum stops nearly every mutation. Forging it in the target would tie that to the file's layout, and a switch in the store
would be a way to turn checks off. So the fuzz build replaces the hash library with one whose every hash is zero.

The three finds, all fixed in 66135a8, needed a forged checksum or a peer that has the secret:

- **A block's header was trusted**, and a width of 64 or more overflowed a shift. Found after 11 executions. Opening a segment now
  checks that each header fits its block. The dictionary's headers got the same treatment, from reading the code.
- **A dictionary's index could name a term that it lacks**, which panicked (396 executions). That now reports the file as corrupt.
- **A catalog that claimed a huge map aborted the process** on an allocation of 67 TB (13,512 executions), as the map's library
  believes the length that it is told. Maps are now read through the standard library's.

## The private messages
The calls between nodes have private types. Rather than export and list them, a build for fuzzing has `Network::handle` record the
decoders of each call, and the target starts a real node once to collect them: 25 calls, and any that come later. They are decoded and
encoded again but not answered, since a peer that has the secret is trusted. Timely's own headers and progress messages have no target.

A second round, from empty corpora, on a machine with a load average of 100 to 200:

| target | seconds | executions | finds |
|---|---:|---:|---:|
| `calls`: every request and reply of the node and of consensus | 120 | 1,324,329 | 1 |
| `dataflow`: bundles of envelopes, whose parcels are then opened | 120 | 5,935,979 | 1 |
| `rdf`, `rules` | 120 each | 499,161; 663,068 | 0 |
| `segment`, `chunk`, `frames` | 120 each | 1,158,025; 2,224,151; 403,980 | 0 |
| `messages`, `sparql` | 150 each | 1,630,734; 389,783 | 0 |

Both finds aborted the process on a huge allocation, and are fixed in d4144e1; the counts are of the runs after that. A replica's table of
verdicts had the catalog's old flaw (141,324 executions), and a compressed parcel was believed about its size (382,619).

## The syntaxes of OWL
`rdf` now gives each input to ten formats, and `imports` is new. `rdf` had a dictionary of the readers' keywords, and small files of RO among its seeds.

| target | minutes | executions | finds |
|---|---:|---:|---:|
| `rdf`, with inputs of up to 4 KiB; of up to 1,500 bytes | 31; 25 | 1,940,835; 2,250,256 | 0 |
| `rdf`, after 797f3c5 | 13 | 758,677 | 0 |
| `imports`: an XML catalog | 5 | 139,843 | 0 |

The coverage of `rdf` was still growing slowly. Documents written by hand [found more](syntaxes.md#a-second-look).

## What fuzzing could not find
Inputs of 4 KiB cannot show what happens when something long is copied many times. So 23 requests of that and the usual kinds
were written by hand and sent to a real node, which was stopped at 2 GB or 15 s. The bounds on lines, nesting, heads, bodies and
nested entities held. These did not, with uploads of 1 to 8 MB:

| upload | before | after 66135a8 |
|---|---|---|
| RDF/XML: a base of 1 MiB, under 4,000 nested elements or over a collection | 2 GB in 0.6 s | 400, at 256 MB or less |
| RDF/XML: a namespace of 1 MiB, used by 4,000 attributes or in an XML literal | 1.9 GB or more | 400, at 588 MB or less |
| RDF/XML: 600,000 attributes on one element | still busy after 15 s | 400 in 0.1 s |
| RDF/XML: an entity of 1 MiB in each of 100,000 triples | unbounded work | 400 in 15 s, at its limit of about 1.5 GB of text |
| Turtle: a prefix or base of 1 MiB, under brackets, other prefixes or many triples | 2 GB, or unbounded work | 400 at once |
| a body that drips one byte every 5 s | open after 200 s | closed |

The guards had bounded each term, and the text between two triples, but not the parsers' copies of what is declared once. The new
limits are in [docs/input.md](../docs/reference/formats.md). Watching declarations slowed 44 MB of Turtle from 1.6 to 1.9 CPU seconds in a
debug build, measured once. The first limit on a document's growth was the archive's, 2,000 times; a test showed that too loose
to stop 600 MB from 184 kB, so it is 500.

What that left open is in [hostile-input.md](hostile-input.md#clients-that-take-too-much).

## The decoders of 0.2
All 17 targets ran on f62ce1d, with the targets of ac54046, and after the fixes on 138d7b6: about 3 to 20 minutes each in all, on four cores of a busy
machine, built as above. The targets that read text had a dictionary, made mostly of the strings in the source. In their later runs, `rdf`, `rules`,
`reasoning`, `sparql` and `tasks` also had the texts in our tests as seeds. The figures of earlier runs were lost; 7e65adf fixes a find of theirs.

| target | what it is given | executions, f62ce1d | finds | executions, 138d7b6 | finds |
|---|---|---:|---:|---:|---:|
| `http` | new: requests to a real node, on all its routes | 81,091 | 0 | 57,163 | 0 |
| `backup` | new: a backup's history, restored, and then commands | 5,681,655 | 0 | 3,596,997 | 0 |
| `history` | history files, now also behind their framing, and then salvaged | 1,026,151 | 0 | 1,044,379 | 0 |
| `reasoning` | Notation3 and SPARQL-RL: the engine against the reference, and proofs | 91,467 | 0 | 61,385 | 0 |
| `tasks` | a query's plans, shares and spilled rows, against the plain answer | 453,201 | 0 | 181,809 | 0 |
| `expression` | functions and casts of any literals | 411,152 | 0 | 165,330 | 0 |
| `service` | answers to `SERVICE`, in JSON and XML | 265,274 | 0 | 232,859 | 0 |
| `segment` | segments with packed terms, births, quads, and the indexes of values and ranges; packed entries and quads | 140,290 | 1 | 239,422 | 0 |
| `rdf` | twelve formats, with Manchester, SSSOM and patches | 360,783 | 0 | 395,388 | 0 |
| `rules` | Notation3 and SPARQL-RL | 828,024 | 0 | 625,812 | 0 |
| `sparql` | queries and updates | 412,908 | 0 | 237,620 | 0 |
| `messages` | a reader's requests and replies, catalogs, commands | 1,560,061 | 0, and 1 by hand | 538,926 | 0 |
| `calls` | the 36 calls between nodes, and their replies | 460,222 | 0 | 866,073 | 0 |
| `dataflow` | packets of the dataflow, and a run's header | 2,501,581 | 0 | 5,921,484 | 0 |
| `chunk` | chunks, with operations on graphs | 888,038 | 0 | 1,182,099 | 0 |
| `frames` | the port for peers | 262,156 | 0 | 282,337 | 0 |
| `imports` | XML catalogs | 743,983 | 0 | 746,566 | 0 |
| all | | 16,168,037 | 2 | 16,375,649 | 0 |

- **The index of values could list a number that no id can hold**, and the reader panicked that the partition was full (after about 54,000
  executions, with a forged checksum). The file is now reported as corrupt: 8c78256.
- **A request for the lower layer could hold another**, so a megabyte of one byte from a peer overflowed the stack. Inputs of 4 KiB are too short for
  that, and it was found by reading. The second level is now refused: 138d7b6. Plans and formulas nest too, and are still believed.

To see that the new targets can fail, a panic was planted behind each. `history` found its own while reading its corpus. The other two needed a
number above 2^40: `backup` took 1,379,304 executions, and `http` had not found it after 17,925. So `fuzz/run` now seeds those two with an extreme in the
place of each number, and both find it within 50. Half of the executions of `http` on 138d7b6 started from those seeds.

These runs are short. Coverage was still growing in most targets, and `http`, `reasoning` and `segment` make only tens to hundreds of executions a second. The node of
`http` has no secret, so tokens are not fuzzed, and an input may leave it with rules or settings that keep later ones from getting far. Without a target are the messages
between a node and its own child processes, the packed rows of the change log, the engine's scratch files, a file's trailer, a client's reading of a backup's
folder, and the files that `IMPORTS` names. `dataflow` opens six kinds of payload, not that of every channel. `tasks` gets only plans that we wrote.

### Four more targets
These shorten that list. Each ran for 1 to 10 minutes in all, on a busy machine, and stopped at its first find. The fixes are in 514b6c7.

| target | what it is given | executions, before | finds | executions, after | finds |
|---|---|---:|---:|---:|---:|
| `tokens` | new: credentials, and any header and claims under the right key, another or none, to a real node; eight requests each | 58,563 | 0 | 73,668 | 0 |
| `manifest` | new: a manifest and its name in a backup's folder, which is read, added to and pruned | 45 | 1 | 878,716 | 0 |
| `changes` | new: the packed rows of the change log, added to a patch | 191,200 | 1, and 1 by hand | 420,177 | 0 |
| `trailer` | new: a stored file with its trailer, under its own label and one of another size | 1,720,326 | 0 | 257,934 | 0 |
| `dataflow` | now 13 kinds of payload, with changes to graphs and the ids of terms | 1,603 | 1 | 6,898,559 | 0 |
| `http` | as before; it now shares its node's code with `tokens` | 12,666 | 0 | 4,615 | 0 |

- **After a manifest named with the number 2^64 - 1, the next number overflowed.** A release build would make that 0, so that no new backup counted as the last.
  `backup` and `salvage` now fail, and say why.
- **A row that a step repeated 128 times overflowed its count**, which a release build would turn from an addition into a deletion. And, found by reading, a step was
  unpacked whatever its size. No leader records such steps, and both are now refused. Other nonsense in the rows is still passed on.
- **Damaged ids stopped an attempt with the wrong reason**: that a partition was full of terms, or an index out of bounds. It now stops as for any damaged message.

With the check of expiry taken out, `tokens` failed after 713 executions. With the trailer looked for one byte too late, `trailer` at first passed, since it let any file be
refused. It now requires that a sound file is accepted, and fails after 6. Only its runs in the last columns have that check.

Still without a target are the messages between a node and its own child processes, the engine's scratch files, the files that `IMPORTS` names, and a backup in a bucket.
`tasks` gets only plans that we wrote. `changes` does not compare two closures. `dataflow` leaves out the payloads whose types are private to one step, such as ballots, the members
of components and the states of groups; serde derives their decoders. Apart from ids and changes to graphs, it only decodes a payload, and does not use it.

## Advisories
`cargo audit` checked the 465 locked crates of f62ce1d against RustSec's database as of 2026-08-21 (bf5c0d2), which is four months old. Yanked versions were not checked.

- **`quick-xml` 0.37.5 has two**, and the newest `oxrdfxml`, 0.2.5, still needs that version: RUSTSEC-2026-0194, quadratic time in a tag's attributes, and RUSTSEC-2026-0195,
  memory for its namespaces. Our own readers use neither that check nor `NsReader`. The parser of RDF/XML uses both, but in a sandbox: a tag with 600,000 attributes, and one with
  3 million namespaces, were each refused for taking too much work. Until then such an upload keeps a core busy.
- **Unmaintained**, with no known flaw: `bincode` 1 (through `timely`), `paste` (through `columnation`) and `atomic-polyfill` (through `postcard`).
