# Reading the files that curators have

## The problem
A trial with real ontologies had a quarter of their files refused, mostly with advice to mend a valid file. To have a number of our own, we
took every `.owl`, `.obo`, `.owx`, `.ofn`, `.ttl` and `.jsonld` file under 4 MiB from seven repositories: RO, OBIB, PATO, IAO, COB, ECO and BFO.

| of 412 files | read | refused |
|---|---|---|
| at eb32e39 | 310 | 62 OBO, 24 in functional syntax, 8 OWL/XML, 4 in Manchester syntax, 3 with entities in single quotes, 1 JSON-LD |
| now | 408 | 4 in Manchester syntax, each told so. All are lists of id ranges, not ontologies. |

## OWL: a library, or our own
horned-owl 4.0 reads functional syntax, OWL/XML and OBO, and writes RDF. (fastobo-owl is built on it too.) It read 83 of the 84 files
that we gave it, and refused 100,000 nested brackets with an error, where we had expected its stack to overflow. It lost all the same:

- It is under the LGPL. tessera is one static binary, and a wheel, under MIT or Apache-2.0.
- It holds a document whole, with its parse tree: 69 MiB for 2.4 MiB of ECO. A node could only have guessed a factor and refused by it.
- It took 110 CPU seconds to build, with its dependencies.

Our own stays small because the three syntaxes are one language. OWL/XML's elements are the keywords of the functional syntax, so both
readers give the same tree of keywords, and know almost none of them. OBO's lines are translated into that tree. One mapping turns trees into triples, an axiom at a time,
and counts what it holds. The price is about 1,750 lines that we must keep right.

To check them, the OWL API (through ROBOT 1.9.6) wrote each of these files as Turtle and as OWL/XML, and the graphs were compared with
blank nodes as trees. Of 339,000 statements from 60 OBO files, 651 are missing, on purpose: the labels that the OWL API adds for its own vocabulary, such as
"definition". About 200 differ. They are mostly the spelling of malformed ids in three old files, the name of an ontology that has none, and the IRI of an
undeclared `seeAlso` qualifier. From functional syntax and OWL/XML, what differs is the direction of a disjointness between two anonymous classes, and
the IRIs of rule variables, which the OWL API itself changes between its writers. The comparison corrected one thing that we had from memory:
`A:b_c` is `A_#b_c`, and not `A#_b_c`.

An OBO file is held whole, since the `[Typedef]` that says `part_of` is `BFO:0000050` comes last.

## JSON-LD
oxjsonld does the work. Its streaming mode needs keys in an order that real files do not keep, so it holds the document, and then all its quads.
A context can make those large (a long prefix, used often), can be copied once for each object, and can make the parser recurse once for each
term. So the document is parsed as plain JSON first, and weighed. The weight is an upper bound, several times the truth, which makes JSON-LD a poor way to
send a node large data. The parser has no loader for remote contexts, so it cannot fetch one.

`crates/rdf/tests/hostile.rs` counts the heap while 27 hostile documents are read. It found that growing the buffer of a whole file held it twice.

## Telling the syntax
The first 64 KiB decide, in the parser and not in the command line, so that a node, a pipe and an archive all get the same treatment. N-Triples and
Turtle are taken at their word.

## Imports
Noticing `owl:imports` while the data is loaded would save a pass. But the order of the files, and so the labels of their blank nodes, would
depend on the threads, and `ingest` does not parse at all. So there is a pass of its own, which reads only the start of a file unless a catalog lies beside it.

## A second look
Someone who had not written the readers then tried them on other files.

| tried | outcome |
|---|---|
| 172 files of ENVO, which the readers had never met | 166 read. 4 are in Manchester syntax and 2 are not UTF-8, and each is told so |
| 412 of the W3C's cases from JSON-LD to RDF that need no options | 376 as expected. 11 are refused for a remote context or a bad base, and 25 differ: see below |
| 36 documents of up to 120 MB, written to nest, repeat or expand | no crash and at most 305 MB, but 4 took from 5 to over 16 CPU seconds |
| libFuzzer, with a dictionary of the syntaxes' keywords | [nothing](fuzzing.md#the-syntaxes-of-owl) |

Two things were wrong, and neither could have been found by fuzzing.

- **JSON-LD lost triples without a word.** With no base, the standard has a parser leave out whatever has a relative IRI, and the guide said that this was an
  error, as it is in Turtle. That was 16 of the 25. The parser now gets a base of our own, and any IRI that has it refuses the file.
- **An XML entity could burn time.** A million blanks, used between elements or in an attribute that nobody reads, give no term, and only terms were counted. A few megabytes
  could have kept a core busy for minutes. Now all expanded text counts towards the limit of 500 times.

The other 9, on a third look:

| cases | why they differ | now |
|---|---|---|
| 0032, 0033, 0034, e073, e074 | by what `owl:sameAs` implies, which is our comparison's fault | read |
| 0122, 0123, e062 | the IRI library leaves `.` and `..` in a base, and after `//` | refused |
| c013 | in an `@index` map the parser drops a type's own context, which gives a wrong predicate. We had blamed the `@type` map | refused |

oxjsonld 0.2.7 is the newest, and has no option for these. Mending them in a pass before it would take our own processing of contexts, so that pass only looks for
the features and refuses. Turtle keeps such dots too. It is not refused, since 0.1 took those files, and the guide says so.

The same look found more silence. A triple with a malformed IRI or language tag is left out, as the standard asks, and so is one with a valid label such as `_:a/b`. The parser's
lenient mode keeps them, but also lets bad contexts pass. So the document is read twice, strictly for its triples and leniently for what is malformed, at twice the parser's time.

The W3C's cases were not enough. Small random documents, which mix containers and contexts, were compared with PyLD, and 131 of the first 2,500 differed. The parser keeps a type's context below a
property that has its own, leaves plain values of a `@graph` container as they are, and keeps what is said below an undefined key. All that is refused now. Of 10,000 more, without `@graph` containers,
6,363 agree and 4 differ, all in an `@id` map, where the parser leaves the type's context and PyLD does not. The rest are refused by one or the other.
The price: 53 of the W3C's cases that were read well are now refused, 33 of them for a `@graph` container. A parser without these faults would let `json_gaps.rs` go.

## Manchester syntax, SSSOM, and what else curators had
Of 287 ontology files under 4 MiB from OBI, Uberon, the Cell Ontology and Biolink, 22 were refused. Now 5 are, and 1 of those has no content.

| refused | cause | now |
|---|---|---|
| 13 in Manchester syntax | no reader | 12 are read. One has a relative IRI |
| 4 OBO files | a few bytes of another encoding | read, with U+FFFD as in the OWL API |
| Uberon's `musculoskeletal.obo` | a relation in quotes | read |
| Biolink's context | a thousand terms are defined as `"x": {"@id": "x"}`, and our guard against long chains of definitions counted each as a link | read |
| 2 OBO files that the OWL API refuses too, and a remote context | | refused |

horned-owl still loses by its licence, and we found no crate for SSSOM. Both readers give the same tree of keywords as the others, so Manchester syntax is only a parser. Its one difficulty is that
`p min 1 X` does not say whether `p` has literals as values. The file is held whole, and searched for `DataProperty:` first.

The OWL API wrote OBI, SIO and Wine in that syntax, and read them back. Compared with blank nodes all alike, we have each of its 127,459 triples, but that it spells five lists `owl:distinctMembers`.
We have 225 more, which are symmetric axioms such as `DisjointWith:` that it writes in both frames and reads as one.

SSSOM's own RDF has an `owl:Axiom` for each row, with its justification, author and confidence. That is about ten triples for each one that a rule would read, so at first only the mapping itself was kept.
That was [a mistake](bugs/sssom-lost-its-columns.md).
