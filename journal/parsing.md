# Parsing: from text to chunks

## The problem
A whole `reason` on LUBM(100) should take about 6 s on one core. Its 13.4 million lines would take `oxttl` alone more
than twice that: a first trial of the library had given 1.0 million triples/s. Yet input has to be checked strictly, and
two spellings of one term have to become the same bytes.

## What was chosen (dc2e38c)
A line is cut at its spaces and the parts are looked up in the chunk's table *as they are*. The table holds only valid,
canonical terms, so a hit needs no check at all; a miss gets a conservative one. Any line that does not pass goes to
`oxttl`, which alone decides what is an error. A property test holds the two against each other on damaged lines.

All timings are of one core of a 32-core machine that was very busy (load 60 to 100), from files in memory, by
`cargo run --release -p tessera-rdf --example rates FILE PIECE_MIB...`. Runs differ by 10% or more.
"LUBM" is LUBM(1) forty times over with the university renamed (4.0 million lines), "generated" is `generate --triples 4M`.

| million triples/s, 8 MiB pieces, median of 3 | LUBM | generated |
|---|---|---|
| parse | 7.8 | 7.0 |
| encode a chunk | 20 | 12 |
| decode a chunk | 36 | 27 |
| bytes for a triple, encoded | 2.3 | 5.1 |

With every line forced onto the slow path (a doubled space), parsing falls to 0.5; the same text read as Turtle gives 0.4
(one run each). So N-Triples written with tabs, or full of `\u` escapes, is right but some 14 times slower, and a
large Turtle or RDF/XML file is parsed by one thread. About a quarter of the fast path's time is the kernel copying the file.

## The size of a piece
Larger pieces repeat fewer terms, which spares the dictionary; smaller ones keep the table in the core's cache (2 MiB here).

| piece, MiB | 1 | 4 | **8** | 16 | 32 | 128 |
|---|---|---|---|---|---|---|
| LUBM: million triples/s | 7.4 | 7.3 | 7.8 | 7.3 | 6.8 | 5.7 |
| LUBM: terms for a triple | 0.41 | 0.31 | 0.28 | 0.27 | 0.26 | 0.25 |
| generated: million triples/s | 7.2 | 6.7 | 7.0 | 6.3 | 6.0 | 4.2 |
| generated: terms for a triple | 0.57 | 0.53 | 0.51 | 0.48 | 0.47 | 0.42 |

Files are read in pieces of 8 MiB, the largest that costs no speed. A node cuts uploads at 32 MiB, giving up 13% of the
parsing speed for a quarter of the files to sync and record; that trade was reasoned about, not measured.

## Tried and dropped
- **Guessing the predicate** from the one that last followed the previous line's, to save its look-up. Medians of five
  alternating runs: 8.6 without and 8.4 with on LUBM(100), 7.0 and 7.8 on generated data, with overlapping ranges. Not
  worth its code; never committed. Only the subject of the line above is reused.
- **Sending raw pieces to other nodes** to share the parsing (written in dc2e38c, removed in 6ee721c, never used). A
  32 MiB piece parses in about 35 ms, and would take 200 ms to send at 160 MB/s. Only chunks travel.

## Uploads
The network is slower than the parser, so the client compresses text unless the cluster is on its own machine. On
generated text zstd level 1 shrinks 17.6 times at 1.6 GB/s; its faster levels gained 10% in speed and lost up to 40% of
the ratio. Stdin cannot be read twice, so those same compressed bytes are also kept in a temporary file, from which a retry
starts: 60 million triples take about 0.55 GB there.

## What the libraries left to us
Found by reading `oxrdfxml` and `oxttl`: RDF/XML entities expand without limit, a document cut short between two elements
passes for whole, errors have no line, nesting has no bound, and blank nodes without a label get random ones. Small guards
in front of the parsers see to the first four, and such nodes are numbered in order of appearance. That numbering keeps a
table entry for each of them until the file ends: the one part of parsing whose memory grows with the input.
