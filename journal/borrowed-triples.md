# Quads that borrow their triples

## The problem
Quads took 2.2 of the 17.2 bytes that a generated triple has in one copy of the closure. Nearly all of that repeated a triple which the same segment already had as an asserted entry.
[narrow-tuples.md](narrow-tuples.md) ends with a design in which the entry names its batch, and has no quad.

## Options
| | |
|---|---|
| A column of labels in each block of entries | That design. Not built. A label would have to pass through the outbox, the sort and the anti-join, in an `Entry` that has no spare bit. Merging would need rules for when a label turns back into a quad, and so would a rebuild, equality and hubs. Every join would read the labels' bytes. |
| Labels as ranges over the sorted triples | Not built. It is tiny for sorted input, but with shuffled lines and four batches three triples in four begin a range. |
| **A block of quads names a block of entries, and stores only labels** | Built. |

The third is only a coding. The writer is given any quads and any entries. If each asserted entry of a block has a quad, it writes their labels, and after those up to 512 further
quads in full: second graphs, deletions, triples of hubs. Otherwise it writes plain blocks. So no caller has a new rule, a merge borrows anew, and 0.3's segments shrink as they are merged.

The further quads matter. Without them, one deletion in 200 would leave no block of the oldest segment able to borrow, since a merge drops the entry and keeps its two quads.

Loaded quads wait as a plain run until each pass of inserting has made its entries. A rebuild reads the old quads with the old entries, and packs them beside the new ones.

## Loading, a block at a time
Netting, packing and handing over candidates took a call through two closures for each triple. They now work on stretches of 1,024 quads, and a merge of runs copies
whole stretches. The sender and the owner still each sort once. The sender's sort is what makes a message 18 bits a quad, and I did not try without it.

## What it gave
Generated, 6 million triples, four nodes of two workers, every expected answer right. One run each, on a machine with a load of 130, so only the bytes are firm.

| | before | after |
|---|--:|--:|
| one copy of the closure, MB | 103.3 | 90.2 |
| written until the nodes were idle, MB | 401 | 366 |
| the phase `load`, s | 1.61 | 1.28 |

## What it costs
- A look-up of a triple's graphs reads two blocks, of which one is the block that inserting reads next anyway. That was not timed on a cold disk.
- A scan of quads also unpacks the derived entries that share a block with asserted ones.
- A block of labels takes about 75 bytes with its rows in the tables. Where a merged block has few asserted entries, as under `rdf:type`, that is over a byte a quad.
