# Ids and segments

## Ids of 41 bits
The starting design had 64-bit ids. Three of 41 bits and five flags fit one `u128`, which sorts twice as fast as three words and makes
every buffer a third smaller. 41 bits are a kind, 4,096 partitions and 134 million terms in each.

Identifying a term by a 128-bit hash would have spared reading text to confirm a match. It costs 16 bytes a term where the index now
takes about 5, and "exact" would have had a footnote. Confirming costs a night less than a second at 3 billion.

## Fixed-width records rather than a column library
These were [later replaced](narrow-tuples.md) by delta-coded columns.

Most reads are probes, not scans: is this candidate known, what does this key have. A block stores each entry as a record of fixed
width relative to the block's least, so a probe searches the packed bytes and unpacks nothing else. Delta coding would save perhaps a
byte an entry (not measured). The result is 11.6 bytes a fact for both orders and the dictionary, at 3 billion (d40335b).

An entry holds the whole state of its triple and the newest wins. We first meant to OR flags across segments. That goes wrong when a
merge drops a retired entry while a newer segment says only "asserted": the triple comes back to life. One more flag says that an
entry overrides a live one, which lets each block carry a running count, so counting a giant class reads two blocks a segment.

## `pread` rather than `mmap`
We began with mapping in mind, and checking each page once. But a bit flipped after that check would give a wrong answer, a truncated
file would kill the node with a signal, and mapped pages count against a memory budget. Reading a block and checking it every time
has none of these faults. A failed check unwinds, so that no caller can forget it.

## A radix sort that did not pay
Sorting was 14% of the profile, keys are dense, and dealing entries out by predicate and key range (e2d8d29) looked certain to halve
that. Against its parent ec284ad, on one core of a quiet machine and 20 million triples, it took 22.9, 24.7 and 27.0 s against 21.8,
22.4 and 22.8 s. The extra passes over 16-byte entries cost what the comparisons had. It was removed. [A later one](rebuild.md#the-sort) paid.
