# Tuples as words

## The problem
After [columns](narrow-tuples.md), an entry still had 16 bytes between all steps. In a profile of a first run (24 million generated
triples, four nodes of two workers), inserting took 23.5% of the CPU after the ingest. The anti-join was 6.9%, twins and packing 6.7%,
sorting 5.1%, and filing the twins 3.8%. The vector sort also lost to the radix sort on processors without AVX-512.

## What was built
An entry is cut into a *base* and a *word* (`store/tuples`). The word has 16 bits of the key's sequence number, the value and the flags.
The base has the predicate and the rest of the key. The words of one base are a *strip*. They keep that form from the outbox, through
the wire, the sort, the anti-join and the flip, to the block. Neither the messages' format nor the segments' changed.

| form | why, or why not |
|---|---|
| the bits that vary in each list, as the sort had it | Each receiver would have to bring its messages to one shape. Not built. |
| one table for each predicate, with dense ids | At 12 billion triples it needs 61 to 65 bits, and so a wide form beside it. Not built. |
| **a fixed cut** | Every entry fits, hubs too. A strip has 65,536 keys, so it usually stays in the core's cache. |

- **The sort** deals words into buckets by their highest bits, and puts a few buckets at a time through a bitonic network. AVX2 has no
  minimum of 64-bit integers, but a word of 62 bits, plus 2⁶¹, is a normal positive `f64`, and those sort alike.
- **The anti-join** unpacks whole blocks and compares eight words with eight. The least `stored ^ wanted` is the stored flags if it is
  under 32. Fewer than 16 candidates for a block still go through the probes.
- **What a candidate changes** is a table of 33 × 32 cases, in place of branches.
- The twins of hub objects go the way of all others, which removed their counting sort.

## What it gains
Nanoseconds for an entry, best of several, on a crowded machine whose cores ran at about half speed.

| sorting so many words | 100 | 2,000 | 30,000 | 300,000 |
|---|--:|--:|--:|--:|
| AVX-512 | 6.3 | 4.8 | 5.8 | 16.5 |
| AVX2 | 5.8 | 5.5 | 6.3 | 20.0 |
| SSE2 | 7.8 | 7.1 | 8.7 | 21.0 |

The old sort took 13 to 19 with AVX-512, and 30 to 37 without, on another day and with its narrowing. The last column had 4,096 buckets,
which miss the cache. Such lists now get a first pass of 64 buckets, which was not timed.

| anti-join, candidates for a block | 6 | 26 | 128 | 512 |
|---|--:|--:|--:|--:|
| AVX-512: probes; scan | 76; 170 | 45; 44 | 20; 11 | 13.6; 5.1 |
| AVX2: probes; scan | 98; 254 | 59; 69 | 25; 16 | 16.6; 6.6 |

We had guessed that a scan would pay from 6 candidates. Packing a run went from 6.1 to 5.4, and with AVX2 from 8.5 to 5.7.

In the product, by itself: user CPU seconds of the reasoning processes, loading included. Old and new took turns, with all answers right.

| | before | after |
|---|--:|--:|
| generated, 24M | 28.0, 28.0, 27.3 | 25.5, 26.3, 25.7 |
| taxa, 6M | 9.2, 9.1, 9.2 | 8.5, 8.5, 8.1 |
| lineage, 6M | 13.0, 12.4, 12.9 | 11.8, 11.8, 11.9 |
| xrefs, 6M | 8.1, 8.0, 8.0 | 7.3, 7.5, 7.1 |

That is 7 to 9%, and 2 to 9% of all that the nodes do in a run. We had expected over twice that. The product was not run with AVX2 alone.

| % of the run, generated | before | after | our estimate of the limit |
|---|--:|--:|--:|
| opening and sorting candidates | 5.1 | 2.2 | 1.5 |
| anti-join | 6.9 | 3.4 | 1.5 |
| twins, broadcast tables, packing by subject | 6.7 | 5.5 | 2 |
| filing the twins | 3.8 | 4.6 | 2 |

The last row grew because it now has the twins of hubs, so the two last rows together gained nothing. They are scalar work: a hash
look-up for each object, and a word dealt to its list and again to its strip.

## Page faults
A node with under 4 GiB of `--memory` banned huge pages, and its reasoning process inherited the ban. One worker with 1.5 GiB, 24 million
triples, one run of each, side by side:

| huge pages; freed memory is kept for | page faults | CPU of the run, s | peak, MB |
|---|--:|--:|--:|
| no; 10 ms, as it was | 2,270,000 | 37.4 | 508 |
| **yes; 10 ms** | 900,000 | 31.8 | 561 |
| no; 1 s | 830,000 | 31.9 | 663 |
| yes; 1 s | 230,000 | 29.7 | 616 |

So this gains more on such a node than the words do. The process now takes huge pages if it has 512 MiB for each worker. The longer
delay was left out, because what a second frees grows with the data, and no budget counts it.

## Left to do
Joins are 20% of the run. A quarter of that is the sender's filter, mostly one cache miss, and a tenth is the look-up in the rules' tables.
Merges, in the run and after it, are 6%, and still go entry by entry. Writing, copying and checking files are about 10%.
