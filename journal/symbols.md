# Each term compressed by itself

## The problem
[Small pages with a zstd dictionary](reading.md) had cut the cost of confirming that a term is known, but a profile of a night still gave a quarter of
the workers' time to zstd. It unpacks twenty terms to look at one. Queries that fetch scattered texts pay the same.

## Options
One partition's terms in the order in which it numbers them, on one core of a shared machine. Bytes for a term, and ns to get one at random:

| | generated | LUBM | UniProt and five ontologies | GO | BSBM |
|---|---|---|---|---|---|
| as text | 52 | 62 | 60 | 44 | 117 |
| zstd with a dictionary, pages of 1 KiB (b6392c3) | 13.2, 2,260 | 7.4, 1,200 | 20.7, 2,350 | 19.2, 2,560 | 33.0, 1,880 |
| the same without Huffman codes | 15.0, 1,180 | 8.2, 1,100 | 24.5, 1,430 | 25.9, 1,300 | 43.0, 990 |
| pages of 256 bytes | 17.9, 850 | 12.5, 590 | 26.6, 940 | 22.6, 890 | 39.5, 800 |
| FSST | 22.5, 220 | 14.2, 210 | 37.2, 100 | 26.0, 150 | 43.2, 170 |
| **FSST after a byte for the namespace** (aed6985) | 14.9, 120 | 13.9, 140 | 31.5, 80 | 26.1, 100 | 40.7, 130 |

Packing takes 200 to 500 ns a term either way, and training 1 ms instead of 4.

FSST had been set aside for its size, since its symbols are at most eight bytes and an IRI has a long beginning. Taking the namespace off first mends
that where IRIs have few namespaces. LUBM has one for each department, and its terms take nearly twice the room that they did.

## What it gave
Four nodes of one worker and 48 million generated triples, one run of each, on four cores of a shared machine: loading a night took 0.20, 0.26 and 0.22 s
against 0.22, 0.37 and 0.35, and loading a deletion 0.72 s against 0.95. The closure grew by 1.6%, since terms are a small part of it.

The table of symbols is a block of the text, and not part of the table of contents, so opening a segment does not read it. Under 16 KiB of text there is none.
The fault suite's search for erased terms now reads symbols too. It could not see into the pages that had a zstd dictionary.
