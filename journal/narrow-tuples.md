# Narrow tuples

## The problem
Sorting, packing, probing and shipping entries took 1,170 of the 2,480 ns that a generated input triple cost, and entries and quads
took 22.5 of a closure's 30 bytes. An entry was a record of fixed width within its block of 512, which left three kinds of waste:
a value carried 12 bits of partition where 32 partitions need 5, one id of another kind widened all 512 records, and a key took
the width of the block's whole range though it differs from its neighbour by a few bits. Messages and quads had a second format,
with scalar code of its own. [segments.md](segments.md) guessed that delta coding would save a byte an entry. It saves 1.3 to 3.4.

## The design as a whole
1. **One kind of column** (`store/src/columns`) makes up blocks in memory, in files and in messages, for entries and for quads. Built.
2. **Optional columns** follow a block's keys and values, each after a byte that names it. Births are one. The asserting batch and
   a count of derivations will be others. An absent column takes nothing, and a constant one 9 bytes. Built for births.
3. **Lists are sorted as single words** (`engine/src/algorithms/sort`). Built, but an `Entry` still has 16 bytes before and after.
4. **An asserted entry names its batch,** and most triples get no quad. Not built: see the last section.

Ids are unchanged. All narrowness comes from which bits vary in one column or one list, so no size of cluster needs a wide form:
a column holds up to 46 bits, and a list that varies in more than 64 is split until its parts do not.

## Which coding
Bits an entry, by subject and by object, without flags or births. They were computed on a third of the segments of real runs
(`owl-horst`, 32 partitions). All but the first row have dense ids, and a list of a block's values where that is smaller.
"Real" is the sets of ontologies and LUBM together.

| | generated, 10M | taxa | xrefs | lineage | cohort, shuffled | real |
|---|--:|--:|--:|--:|--:|--:|
| records, as stored (with flags) | 27.0; 26.2 | 25.4; 25.6 | 35.3; 35.1 | 31.8; 31.3 | 28.1; 28.3 | 44.3; 45.2 |
| records of dense ids | 21.5; 20.5 | 21.4; 20.1 | 28.2; 28.2 | 24.2; 23.9 | 22.7; 22.2 | 25.1; 24.7 |
| each key once, with a bitmap | 18.5; 18.5 | 16.2; 17.8 | 25.8; 26.2 | 20.9; 20.9 | 21.3; 19.8 | 20.0; 19.5 |
| a base for each 32, no steps | 17.5; 15.6 | 17.9; 15.1 | 25.0; 24.9 | 20.1; 19.7 | 20.2; 18.6 | 21.6; 18.3 |
| steps, in groups of 16 | 15.5; 13.3 | 16.6; 12.9 | 23.1; 23.0 | 18.5; 18.1 | 18.2; 16.5 | 20.5; 16.3 |
| **steps, in groups of 32** | **15.0; 12.9** | **16.6; 12.4** | **22.4; 22.2** | **18.0; 17.5** | **17.3; 16.0** | **20.5; 16.3** |
| the same without lists | 20.4; 13.0 | 25.5; 12.4 | 23.2; 22.2 | 20.3; 17.6 | 22.3; 16.1 | 22.3; 16.3 |
| steps, in groups of 64 | 15.0; 13.2 | 16.6; 12.5 | 22.2; 22.0 | 17.9; 17.6 | 17.0; 16.1 | 21.0; 17.3 |
| 32, and values step within each key | 14.7; 12.7 | 15.3; 12.2 | 22.2; 22.1 | 17.4; 17.0 | 17.0; 15.7 | 19.6; 16.0 |
| 32, a bitmap of new keys, and two widths of value | 13.9; 12.1 | 13.4; 11.7 | 20.7; 21.3 | 16.1; 15.9 | 16.7; 14.8 | 18.3; 14.8 |

Only the bold row was built; the others are sums. The last row is 4 to 19% smaller, but needs a segmented prefix sum and three
streams in each group, and a probe pays for those. The bold row treats keys, values, predicates, births and labels alike. The last
row could be a third mode of a group, whose word has five spare bits.

Two guesses were wrong. Signed steps between unsorted values gain nothing over a base for each group, and neither does moving the
kind to the low bits: with a width for each group, an odd id widens only its own 32 rows. Flags ride in the values' column, where
a list often makes them free.

The rivals in vertical lanes (FastLanes) were not built. They unpack 1,024 values at a time, and most of our reads are probes.

## Probes
A probe finds its group among the 16 first keys with two vector comparisons, unpacks those 32 rows, and compares all at once.
The dense anti-join does the same for all candidates that fall in the group, which replaces the hash join of `wanted.rs`.

Nanoseconds on pieces of 12,000 entries of the generated closure by subject, in the core's cache, old and new in turn. The machine
had a load of 100 to 300, and its cores ran at about half speed, so read the ratios.

| | records | first attempt | records | now |
|---|--:|--:|--:|--:|
| pack, an entry | 8.9 | 8.2 | 6.1 | 3.2 |
| scan, an entry | 4.2 | 3.4 | 2.9 | 2.0 |
| a probe at random | 158 | 234 | 128 | 150 |
| a key's first entry, at random | 140 | 239 | 109 | 151 |
| anti-join of 1 in 200; 20; 4; 1, a candidate | 115; 78; 28; 12 | 177; 94; 41; 18 | 94; 63; 21; 9.2 | 108; 50; 18; 9.0 |
| a message packed and unpacked, an entry | 22.9 | 10.4 | 15.4 | 4.5 |
| quads packed and unpacked | 29.0 | 16.5 | 18.6 | 7.9 |

That is the worst table, since half of it has lists. By object, packing went from 5.3 to 1.9, scanning from 2.3 to 1.4, a probe
from 139 to 154 and a message from 12.7 to 2.7. On xrefs a probe went from 126 to 126 and from 128 to 130. A noisier run had
probes 24% slower in both orders. **So a single probe in the cache costs up to a quarter more, and up to two fifths where there is a list.**
Out of the cache the first attempt was already level (621 against 578 ns, and 698 against 746), since it touches fewer lines.

The first attempt unpacked a group into 32 entries of 16 bytes and searched those by halving, and took entries apart with scalar
shifts. It was mended before it was committed. What paid: keeping keys and values as two arrays and comparing them as vectors,
skipping the fields that do not vary, working out a list's offsets in vectors, and one vector pass that both splits the entries
and checks their order.

## Messages
Bits an entry, for messages of 30, 300, 3,000 and 30,000 entries that were sampled from a closure by subject.

| | before | now |
|---|--:|--:|
| generated | 55; 44; 37; 30 | 62; 34; 24; 19 |
| xrefs | 57; 43; 32; 28 | 70; 38; 29; 26 |
| real | 62; 51; 35; 29 | 50; 32; 25; 22 |

A message of 30 entries grows by up to 60 bytes, since a column's shape takes 8. Quads went from 24.4 to 17.9 bits on generated
data, from 29.7 to 22.2 on real data, and from 24.9 to 24.6 on xrefs. The index of terms went from 42 bits to 37. Births add 1 to
2.4 bits to a merged run.

## The sort
Nanoseconds an entry, for lists of 100, 2,000, 30,000 and a million entries of the generated closure. "Wide" has 19 more random bits,
as a cluster of thousands of partitions would.

| | radix sort of 16 bytes | narrowed, AVX-512 | narrowed, AVX2 |
|---|--:|--:|--:|
| flipped | 18; 14; 21; 32 | 9; 10; 12; 25 | 24; 26; 35; 45 |
| shuffled | 37; 34; 33; 30 | 19; 13; 14; 19 | 25; 31; 35; 43 |
| each about four times | 32; 30; 29; 27 | 14; 13; 14; 18 | 27; 31; 33; 39 |
| wide | 34; 28; 29; 23 | 24; 22; 21; 26 | 26; 35; 44; 51 |

With AVX2 it loses, because that has no minimum of 64-bit lanes. So only processors with vectors of 512 bits use it. The radix
sort stays for the others, and for items that are more than a number. NEON was not timed. Narrowing happens within the list's own
memory, so the budget for sorting is unchanged.

## In the product
The columns by themselves, without the sort, on four nodes of two workers, old and new in turn. All expected answers and counts
agreed. The machine's load was 200 to 400, so only the bytes are firm.

| | before | with columns |
|---|--:|--:|
| generated, 10M: blocks of one copy, bytes a triple | 30.2 | 20.7 |
| all files of all nodes, chunks included, MB (one run) | 711 | 524 |
| cohort, 4M: a first run, CPU s | 8.6, 7.1, 6.5 | 7.1, 6.3, 5.8 |
| xrefs, 2M, user CPU s: a first run | 4.0, 4.3, 4.5 | 4.3, 4.1, 3.9 |
| a night | 1.16, 0.88, 1.02 | 0.82, 0.96, 1.05 |
| deleting 0.5% | 2.6, 2.6, 2.5 | 2.4, 2.4, 2.6 |
| 13 counts | 0.37, 0.31, 0.34 | 0.41, 0.43, 0.35 |
| the triples of 800 subjects | 3.4, 2.8, 2.6 | 3.0, 3.0, 2.6 |
| `tessera reason` on the real sets, CPU s | 2.8, 2.7, 2.6 | 2.8, 2.5, 2.6 |

So the gain is in bytes, and perhaps a tenth of a first run's CPU. Two results need a quiet machine. The counts were slower in all
three pairs. Against the commit before the new container, nights with their background work took 1.35 and 1.39 s against 1.12 and
1.03, though counts were then quicker. A profile of such a night had the new code at about 5% of the samples.

With the sort too, and with segments written once, a first run of 10M generated triples took 13.3 and 11.3 CPU s against 14.9 and
13.5. Two more nights of xrefs took 0.54 and 1.40 s, and one of the old binary 0.76, so the noise is larger than any difference.

**Not measured:** the sort by itself in the product (all sorting was about a tenth of a first run, so expect 3 to 5%), bytes between
nodes in a real run, and the speed of reading format 9, whose dense anti-join now searches for each candidate by itself.

| ns an entry | the rivals' limit | gain it would be | gain reached |
|---|--:|--:|--:|
| pack | 1.6 | 9 | 1.9 to 2.7 |
| scan | 0.5 | 13 | 1.4 to 1.8 |
| a message | 2.1 | 15 | 3.4 to 4.7 |
| dense anti-join | 2.0 | 8 | 1.0 to 1.2 |
| sort | 13 | 3.4 | 0.9 to 2.5 |

The rivals begin and end with words, and have no lists, checksums or births. We still write and read 16 bytes an entry at each of
these steps. That is probably most of the distance.

## Not built: an asserted entry names its batch
[Quads that borrow their triples](borrowed-triples.md) took the place of this design.
Quads now take 2.2 bytes of a generated triple's 20.7, and loading still sorts each triple twice as a quad.

- **Storing.** A second optional column by subject gives each `ASSERTED` entry a place in the segment's list of labels (graph and
  stamp), or 0. A triple whose whole history in the segment is one addition gets a label and no quad. Every other triple keeps all
  its quads. One batch in one graph makes that column a function of the flag, so store it only for the asserted rows, and then it is constant.
- **Reading.** `QuadReader` gets a second kind of cursor, over a run's labelled entries, so that none of its callers changes. The
  header of a block needs `graph_bits` and `latest` for the cursor to skip it.
- **Merging** must turn a label back into a quad where a newer entry overrides its entry, or a newer run has a quad of that triple.
  `Segment::terms_and_quads` must do so for all labels, since a rebuild drops the entries.
- **Loading.** For a chunk that only adds, to a graph that the changeset does not clear, send `(label, entries)` in place of quads. The
  owner sorts them once, as candidates, and makes quads only of the triples that come with two labels or have a stored history.
  Hub subjects, whose entries and quads lie in different partitions, take the present path.

After that, the next gain is to keep candidates as words from the outbox to the block, which spares narrowing, widening and half of
the memory that a first run touches.
