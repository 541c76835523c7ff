# The formats for dense clusters, settled together

**The problem.** The target is now 250 million triples a core, with 17 bytes of memory each. At be36735e a generated triple costs 2,480 ns of CPU from its
first byte, 81 bytes of the cluster's disks and 53 between nodes, and a night reads every table of contents. Text, tuples and files all need new forms. Each of those
was to be built by itself and at the same time, and deletion and a text index will want room in them later. So five things were fixed first.
They were reasoned from the code and from a profile of be36735e. The measurements are in the entries on each part.

| | settled | what lost, and why |
|---|---|---|
| ids | They keep their 41 bits, and `term_hash` keeps deciding a term's partition. Kind 3 is left for triple terms. Blocks and lists get narrow by how they are coded. | *Dense ids of 32 bits* would make every list narrow for free, but 12 billion triples have 4 to 8 billion terms. *Another split between partition and sequence* renumbers every triple, so kept versions could only be converted by rewriting them, on all nodes at once. *A keyed hash for partitions* has the same cost. |
| segments | A directory of tagged sections, each with its own coding. An unknown optional section is skipped. Format 9 is read where it lies, and merges convert it. | *Converting at the first start* doubles a full disk, and changes checksums that the catalog holds. *A rebuild in place of a reader* loses the kept versions and their changes. |
| entries | One block for a predicate's table, on the wire and on the disk. Births, the asserting batch and whatever deletion needs are optional columns. | *More bits in an `Entry`*: it has none to spare, and 24 bytes would slow every sort for the sake of a column that a join never reads. |
| chunks | Never rewritten. Versions 1 and 2 stay readable. | Their checksums are in catalogs, history files and backups. |
| the catalog | [By name](catalog-format.md). | |

## The budget
The targets are 0.65 of the disk and of the traffic. For a generated triple that is 52 and 34 bytes. Three copies of the chunks take 17 of the 52, and two
of them cross the wire, so **a chunk may not grow**, whatever that would save in CPU. Without the proofs' summaries, the closure must fall from 30 bytes to 17.

## What these leave open
- A partition has 2²⁷ terms at most. A billion triples a core, at 0.7 terms each, need six partitions a core, and there are four. With more than 512 partitions, the upper layer
  cannot conclude a predicate that came after the first 2²⁴ terms of its partition. Choosing partitions by the size of the data mends the first. The second needs predicates to be numbered apart.
- `Header` is still stored by position.
