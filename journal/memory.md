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

Not closed: nothing holds copies, exports and caches to their allowance, and a run does not wait for a merge or an audit that has borrowed its share.
