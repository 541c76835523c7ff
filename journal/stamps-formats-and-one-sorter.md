# Stamped chunks, one owner of the formats, and one sorter

Three small things that had to be settled before releases, the engine and the control plane changed side by side.

## The engine takes stamped chunks
The engine's `Changeset` spoke of batches and their sequence numbers. Sources need edits to stand *above* releases that come later, so the order of effect is no longer the order of saving.

The guess was that the engine would need a new kind of stamp. It needs none. `net.rs` already merges stored and new changes by their times, since a draft that catches up loads
live batches beneath its own. Only the names and the contract had to change: `Changeset::stamps`, of 62 bits, which mean nothing to the engine.

`conformance/tests/graphs/layers.rs` holds it to that. A lower history of replacements, patches and withdrawals is loaded night by night beneath an upper one of additions and deletions,
also of rows that are not there, with crashes, portions and merges. A mask is stored even while it hides nothing, so it still holds when a later release brings the row.

The limit: a clearing and a deletion from every graph are stored only as the difference that they made. So they cannot stand above what is loaded later, unless they are loaded again.
That is why an edit must resolve both to rows when it is saved.

Stamps out of order would give a wrong closure and no other sign. The engine now asserts the order of each changeset.

## The numbers of the formats
Five crates each had a number to raise, and nothing said that they belong together. They are now in the crate `release`, which has nothing else.

Raising the data format showed a trap. A node wrote the new number into its directory first, and read the catalog's log afterwards. If the old release had been killed there, the node
then said to start the old release once more, which by then refused the directory. In 0.5 that never showed, because it carries a copy of 0.4's state machine. The log is now checked first.

| for a directory on which 0.5 was killed | |
|---|---|
| a third frozen state machine | 7,500 more lines in every build, and more with each release |
| replay its entries with the new state machine | An entry that 0.5 accepted may now be refused, and then an acknowledged write is silently gone. |
| take the log for a stale disk | Right for one node. After a power cut it would set all of them back. |
| **refuse, change nothing, and say to start 0.5 and stop it** | Chosen. It costs an operator one step. |

## One sorter
Six places opened nameless files, and three of them had their own pages and checksums. One, the deletions that wait for a dataset, had no checksum of its own. `spill` has a `Scratch` file, a `SortedList` in it, a `Merge` and a `Sorter`.

- Records are plain bytes of one size, since those of the difference of two dumps are hashes with a place. Text is not sorted.
- A merge gives slices. Each step takes from all inputs what lies under the least of their last records, and lets the standard library's stable sort merge the pieces. No heap is kept.
- The sums over blank nodes and the index of sealed batches now use it, and lost their own.
- The engine keeps `store/scratch`, whose sorted runs are packed in the segments' own format, and are read in place. Spools of requests that arrive slowly are async, and sort nothing.
