# From a file to chunks: vectors, fewer wake-ups, and Turtle on all cores

## The problem
A profile of one upload of 10 million generated triples (158 bytes each) with release 0.3, in ns of CPU for a triple:

| | | why |
|---|--:|---|
| `tessera ingest`: the id | 150 | the file is read once before it is sent, through SHA-256 (104) and XXH3 (9) on one core |
| `tessera ingest`: sending | 140 | a read, a copy, and the socket. It compresses only for other machines |
| the node: waking threads | 100 | a connection hands over 96 KiB at a time, and each part woke the reading thread and then the runtime |
| the node: receiving and cutting | 80 | a copy from the kernel, zeroing and a second copy, and three passes |
| parsing | 165 | calls of `memchr` and `memcmp`, branches on the length of terms, waiting for memory |
| two content hashes | 77 | 44 of it SipHash, one message at a time |

Turtle took 2,000 to 2,900 ns a triple, on one core for each file.

All figures here are from an AMD EPYC with AVX-512 under a load of 100 to 180, so its caches and second threads were shared.
The same binary varies by a third from one run to the next. Old and new ran in turn, and the ranges have the worse runs too.

## Lines
The design of [parsing.md](parsing.md) stays: cut at spaces, look up, check only what is new, and leave all else to `oxttl`. What changed is that
text is `Padded`: 128 bytes after it may be read. So finding a space, hashing a term, comparing it and copying it are each a fixed number of vector
instructions, with no call and no branch on the length. The table's hash is NH (as in UMAC) under a random key, so colliding terms cannot be prepared.
The check of IRIs now covers any scheme, `:`, `@`, `~` and `%41`; before, every `urn:uuid:` went to the general parser.

| ns a triple, parsing alone, 32 MiB pieces | 0.3 | windows | and prefetching |
|---|--:|--:|--:|
| generated | 156 to 188 | 115 to 116 | 95 to 131 |
| cohort (UUIDs) | 254 to 257 | 122 to 197 | 95 to 98 |
| taxa (long literals, blank nodes) | 220 to 227 | 160 to 167 | 135 to 138 |
| xrefs, lines shuffled | 308 to 366 | 199 to 294 | 156 to 162 |

With windows alone, 40% of the samples sat on four loads: the slot, the stored text, and the input. The old "prefetch" was ordinary loads, which
overlap only as far as the reorder buffer reaches. Real prefetch instructions need no `unsafe` inside `fearless_simd::kernel!`. After that the profile
is flat, with no instruction above 4%. The best rival kernel took 115 on another machine, where 0.3 took 253.

`\u00e9` and `@en-US` are common in published dumps, and sent their line to `oxttl`. They are now respelled and checked again.

A subject that repeats is hashed again, but not looked up. Predicates are looked up each time: guessing them had already lost in parsing.md.

## The content hashes keep their values
The plan was one keyed hash in place of the unkeyed sum, the keyed sum and the comparison of chunks. It was dropped before any code was written:
- The unkeyed sum is what lets the catalog, salvage and backups see that two histories, or two racing tries, hold the *same* batch. With a key for each
  batch they would all see a conflict, and a key that all clusters share is no secret.
- An unkeyed sum that resists crafted content needs some thousand bits for each row, and would cost more than both do now.
- Batches of 0.2 and 0.3 must still be recognised, so the three would have stayed beside the new one.

So the same SipHash-2-4 now runs in eight lanes. Rows have one length. Terms are grouped by their number of words. Sums are reduced once for a chunk,
and without a division. Tests hold the lanes against the standard library, and a recorded sum against a separate model.

## The client
The id decides whether a file is sent at all, and scopes its blank nodes, so the first reading cannot overlap the upload. It can be short, though: the id
is now BLAKE3 over parts of 16 MiB, on all cores. Hashing fell from 113 to about 30 ns, and no longer bounds the time of a large file at 1.5 GB/s.
A file that 0.3 saved must keep its id, or its blank nodes would double. The number of digits tells the kinds apart, so the client lists the ids for
the file's name, and pays for the old hashes only if one of those is old. A cluster that had `release.nt` from 0.3 pays for both on each new `release.nt`.

## Receiving
A task on the runtime now gathers up to 12 parts of a body, or what comes within 5 ms, and reads one such group ahead. The samples in the scheduler fell
from 4,000 to 2,000. It starts at the first read, so an upload that waits for its turn holds nothing. Lines and control characters are counted in one pass.

## Turtle and TriG
A statement depends on the prefixes, the base, the open graph, and the number of earlier blank nodes without a label. That number is in the labels, and
so in the recorded hash: a retry of a batch of 0.3 must number them exactly as `oxttl` yields them, which is *backwards* among the triples of one token.

Considered, and not built:
- **`oxttl`'s own `split_slice_for_parallel_parsing`** guesses where statements end, and takes prefixes only from the start.
- **`oxttl` in a sandbox for each piece** keeps 2,400 ns a triple.
- **Numbering blank nodes afterwards** makes each piece wait for the one before it, and pieces must be free to be parsed in any order.
- **A scan for special bytes only** would be quicker than the cutter, but counting the items of a list takes the tokens anyway.

So one thread goes through the tokens, counts, and cuts. Each piece is a document of its own, for a parser of ours with `oxttl` behind it.
The cutter also bounds what the piece can expand to, which is why no sandbox is needed. What it cannot bound goes to the sandbox, with the rest of the stream.

| ns a triple | 0.3, one core | the cutter, one core | the parser, any core | the same, looking each term up at once |
|---|--:|--:|--:|--:|
| generated, 37 bytes a triple | 2,380 to 2,480 | 86 to 105 | 297 to 328 | 510 to 576 |
| taxa, 70 bytes | 2,840 to 2,920 | 121 to 141 | 352 | 509 |
| UniProt, as rdflib writes it | 1,890 | 107 to 122 | 250 | 256 |

The cutter caps one file at some 10 million triples a second here. A property test holds triples, order, labels, and errors with their line and column
against `oxttl` on the whole text, and the W3C's suite runs with one statement to a piece. A longer run of that test found one difference:
in `'\u00'` the library takes the closing quote for a digit, and looks for the next one, beyond the piece. Such an escape now stops the cutter.
A missing quote turns later pieces into nonsense, so
`tessera reason` now reports the error of the earliest piece, and not of the quickest thread.

## All together, and the limits
One `tessera ingest` to one node of four workers, three times in turn, at a load of 200 to 500. The node's figure includes encoding and saving the chunks,
which did not change, and the first touch of its memory. Under one id, both versions recorded the same content hash for taxa as N-Triples and as Turtle.

| ns of CPU a triple | before: node, client | after: node, client |
|---|--:|--:|
| generated, 10 million, N-Triples | 694 to 729, 281 to 297 | 502 to 572, 211 to 237 |
| taxa, 2 million, Turtle | 4,240 to 4,370, 99 to 109 | 1,045 to 1,095, 71 to 74 |

| stage, generated | limit, from another machine | 0.3 | reached | what is left |
|---|--:|--:|--:|---|
| the client, receiving and cutting | 85, without an id | 470 | about 360 | copies, most of them the kernel's |
| parsing | 115 | 165 | 95 to 131 | a flat profile |
| content hashes | 10 | 77 | about 50, in a run on which all else was a third slower | XXH3 of each row is two thirds |

The first and last rows are from single profiles, and are far from their limits. A single file was not timed on a quiet machine.

## Left to do
- The tokens of Turtle are found a byte at a time, twice. Windows, as for lines, should halve both the cutter and a third of the parser.
- Labels such as Oxigraph writes (`_:` and 17 to 32 hexadecimal digits) share the numbering of nodes without a label, so the cutter would need their table.
  Such a file is as slow as before.
- A `.gz` or `.zst` is unpacked by the thread that cuts, beside the parsers. `.bz2` and `.xz` are unpacked by one thread of the client.
- The text is still copied six times on its way: twice for the client's reads, once into a block, into the socket and out of it, and into its piece.
  Reading straight into recycled blocks would spare the client some 20 ns. A client that
  parsed, and sent chunks, would send 5 bytes for 158, but the node would have to check them.
