# How edits are to outlive a release

This is a design. [Its first steps](sources-and-edits.md) are built. Today a changed release still empties its graph, and so ends the edits there.

**The goal.** A row is asserted if the filter passes it, and either its last edit adds it, or its source's head has it and no edit masks it. Edits then commute with releases, and a purge changes no later outcome.

## Options
| | outcome |
|---|---|
| carry the corrections along, in each release's chunks or in a patch behind it | The least work, since every reader of the log stays as it is. But the copy outlives a withdrawal of its edit, a purge drops the masks, and the node must replay the graph's edits for each release. Dropped on paper. |
| let a release take its head's place in the order | No row is copied. But a `Clear` of a `PUT` or `COPY` then stands above all later releases, and masks them whole. Dropped on paper. |
| **two bands of stamps** | Chosen. The engine already lets the last stamp decide, and takes a stamp beneath stored ones (`conformance/tests/graphs/layers.rs`). |

## What is stored
- **Heads** stay a fold of the records (`writes::Sources`). A release is one batch, which begins with a `Clear` of each graph that the source owns or owned.
- **An edit** is a batch as now, but has only `Add` and `Delete` rows. A `Delete` is the mask. The node compiles `PUT`, `COPY` and a deletion that names no graph to such rows when it saves them, on condition of the state that it read. `DELETE WHERE` works so already.
- **A reset** of a graph ends its edits: `--again`, a first release, `DROP`, `CLEAR`, and the origin of `MOVE`. It is a flag of the record, and one more thing that `SourceChange` folds: for each graph the sequence of its last reset.
- A release of 0.5 has no flag, and counts as a reset. So old logs mean what they meant, and the upgrade rewrites nothing. The edits since the last one become corrections.

## How it reaches the engine
One function of `crates/writes` gives a batch its *layer*, and `run/member/supply.rs` puts that into the top bit of the stamp.
A release is in the lower band. An edit is in the upper one, unless a reset of its graph follows it. Then it is in the lower band too, where the reset's `Clear` covers it.

So a reset, or the withdrawal of one, moves stored edits between the bands. Treat that as a withdrawal and a new load of those rows, which `Reloading` does today. It costs what the graph's edits cost, and not what its releases do.
An edit for several graphs may be in both bands, so the layer is a property of a chunk's section, and not of the batch.

Everything else that replays the log must use the same order: the purge, `verify`, proofs, `InForce`, holdings, `undone`, the pairing of blank nodes, and a draft's catching up. Give them one iterator first, while its order is still the sequence.

## Purges
A purge keeps what is asserted, and so would drop both a mask and the row beneath it. The next release would bring that row back.
So before it rewrites, it turns each mask in a source's graph into a keyed hash of the quad, and stores those as it stores the filter. `Sieve` applies them to later releases of that source, until a reset drops them.
They are then in backups, the archive and salvage wherever the filter is. The purge must also keep an added row in the *edit* that adds it, even if the head has it too.

Such a mask cannot be withdrawn, as no purged batch can. `corrections retire` drops the hash, and marks the head as incomplete, so that the same release is saved again.

## Blank nodes
An edit about a source's blank node holds only while the pairing gives that structure the same labels. Refuse an edit that *adds* such a row until labels are derived from content. A mask whose structure has changed is a conflict.

## Sources of several graphs
`--source NAME` for quads is independent of the bands, and can be built beside them.

| a release of quads is | outcome |
|---|---|
| a replacement for each graph, held and saved together | All that works for one graph works. But the command must split the files by graph, a blank node cannot span two graphs, and the filter cannot follow a record across them. Dropped on paper. |
| a patch that clears the graphs, and then adds | No reader changes. But a patch's hash depends on the order of its rows, it keeps no blank nodes, and it is loaded again after every withdrawal. Dropped on paper. |
| **a replacement with a set of graphs** | Chosen. Some thirty places take `BatchKind::Replace` to mean `source.graph`. Give them one accessor first. |

- The record has the source's name and only the *hashes* of its graphs. A graph's IRI may spell out a person, and a purge would have to erase it. The IRIs are in the opening chunk, which a purge must then keep for the graphs that still have rows.
- The node writes that chunk last, when it knows the graphs. It saves the batch on condition that the head is still the one whose graphs it clears, and that no other source has any of them. A draft's publication checks both again.
- Once a `DROP` has taken a graph from it, a head is incomplete, and no release equals it.
- The check for a failed download compares the whole release with all the source's graphs.

## The steps, in order
Each leaves the tests passing, and the fourth is the only one that changes what a job sees.
1. One iterator for the order of batches, used by all the readers above.
2. Compile `PUT`, `COPY` and deletions without a graph to rows. `Clear` is then only in releases and resets.
3. Masks as keyed hashes in a purge, with backup and salvage. They are not applied yet.
4. The flag for a reset, the two bands, and the masks in `Sieve`. Set `HAS_CORRECTIONS` in [the model](model-of-writes.md).
5. `corrections`, with `--reason`: a replay of the graph's edits against the head's rows, which `InForce` nearly is. Then conflicts in the reports, and in the gate.
6. Compare heads three ways when a draft is published. Refuse to withdraw a release that is not the head, since that could revive the masks before a reset.
7. `--source NAME` for quads, as above. Then `ingest --source NAME night.rdfp`: a patch in the lower band, which becomes the head.
8. `--release ID --part I/K`: held batches, as imports are, committed by the last one. Move the imports into the release then.
9. Labels from content, and the difference of two heads as a cache, so that a night costs what has changed.
