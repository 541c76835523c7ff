# Dividing a node's memory

Uploads, queries and merges each had a quarter of `--memory` and reasoning three quarters, by constants in four files, and restores had
none. `node/src/memory.rs` now divides it once. Reasoning keeps its 9 GiB of the default 12, since a third of its share holds segments and
less would bring the design load close to spilling. So there uploads went from 3 GiB to 1, and heavy queries from 3 to 1.5; that was not
timed at full size. Plain fractions would leave a node of 1 GiB too little to read a long line, hence the floor under the small shares.
Lending memory between the node and its child as they go was only thought about: it needs a way to take it back.

Two nodes of two workers held 24 million triples (55 million facts). After the first run came, all at once, a rebuild, eight uploaders
and two sorts of the whole closure on the first node, 300 small queries a second, four heavy clients and two exporters. Resident memory
was read every 50 ms. Each row is one run on a very busy 32-core machine, and shows the first node's peaks in MiB.

| `--memory` | | node | reasoning | both at once |
|---|---|---|---|---|
| 1 GiB | before; stopped before its rebuild had ended | 639 | 545 | 1,059 |
| 1 GiB | divided | 474 | 375 | 720 |
| 2 GiB | divided | 1,265 | 1,135 | 1,924 |
| 2 GiB | divided, with the frugal allocator | 655 | 780 | 1,195 |

The third row fits only by luck: the node's shares come to 768 MiB, and the allocator kept the rest. So it is now frugal below 4 GiB, not 2.

## Attacking it
Shapes were then thrown at `--memory 1GiB`: at `reason` with four workers, and at a node with two. These are peaks of anonymous resident memory in MiB,
read every 20 to 30 ms, one run each on a machine so busy that the times say little. "Before" is the start of this work and "after" a93fb98, or for some
rows its last draft. A node's reasoning has 512 MiB.

| | `reason` before | after | node and reasoning before | after |
|---|---|---|---|---|
| 10 million `subClassOf` | 641 | | 357 | |
| 4 million `domain` and `range` | 6,922 | 432 | | |
| 4 million `subPropertyOf` | 6,539 | 500 | | |
| 4 million triples of restrictions | 4,867 | 489 | | |
| 16 million of those | | 548 | | 240 |
| one subject with 20 million triples | 676 | | 630 | 228 |
| one object with 20 million | 639 | | 676 | 382, merged as well |
| a product of 10,000 by 10,000 | 547 | | 245 | |
| a clique of 10 million | 1,615 | 731 | 1,097 | 342 |
| its canonical export | | | 4,337, unfinished after 60 s | 147, in 15 s |
| 10 million pairs of equal terms | 1,866 | 545 | | 240 |
| 2 GB of long literals | 613 | 595 | 830 | 231 |
| eight exports of 15 million generated triples | | | 574 | 190; some were refused |
| two audits after those, for their first minute | | | 920 | 507 |
| a second node joins, beside 1.2 GB of literals | | | 229 | 146 |
| 18,000 queries, each with eight new terms | | | | 124 |

We had feared `subClassOf`, but it binds no predicate and was never mirrored. What did break the budget, and what was done:
- **The schema** cost 400 bytes a triple on every worker. Now a sender that exceeds its allowance gives up its largest topic, and the rules concerned join it as
  data. Processes may differ in memory, so no receiver could decide that for itself. The first plan for restrictions then looked each triple up by
  `onProperty`, and was stopped after 70 s; with a look-up by a predicate ranked last it takes 2. Sharing one mirror among a process's workers was only
  thought about: it gains a factor, not a bound.
- **Links** are merged in portions. Those left over are not kept, since the delta has them. That costs time: the clique took 16 s and takes 36 to 48, and 105
  instead of 46 on the node.
- **Terms** were numbered a whole partition at a time, and are now numbered in portions.
- **Cliques** were fetched whole to find one member, by each thread of an export, and for each page if they did not fit the cache.
- **Merges** beyond a small size are built in files, so they borrow nothing. Having a run wait for them, or for audits, would have put them on the path to publication.
  An attempt instead starts with what the audits leave.
- **Copies** wait in their sockets (`peer/ration`). That was reasoned from 49 senders with three rounds each, and never seen to be needed.

Three nodes of 12 GiB published 8 million generated triples in 4.8 and 6.6 s before a93fb98, and in 4.6 and 3.6 s with it; an export took 29 and 21 s, then 24 and 23.
That shows no slowdown and no more. [Operations](../docs/sizing.md#memory) lists what is still not bounded.
