# Folding releases

**The problem.** Every release was stored for ever. After ten nights of dumps the disks of 0.5 held 4.5 first loads, a backup 11, and a rebuild took 7 times as long.
[Storing differences](difference.md) only slows that down: the rows that went stay in their chunks, and so do the rows that delete them. At 0.6% a night the stored rows double in three months.

## What is folded into what
| option | outcome |
|---|---|
| Each release keeps those of its rows that still live, as in a purge | The records of all nights stay in use, each with ever smaller chunks. A tag on an old version stops all folding after it, since its rows would be destroyed in place. Dropped on paper. |
| The chain is folded into its first release | A proof would name last year's release for a row that came yesterday, and a tag stops it likewise. Dropped on paper. |
| A new batch with a `Clear` | It would come last in the order, so neither the head nor the release before it could be withdrawn. Dropped on paper. |
| A tenth of the chunks each night | The nights would cost alike, and a backup would copy a tenth each night. But it works in place, and a deletion may go only once every earlier chunk has been swept, which is state to keep. Dropped on paper. |
| **One release of the chain is written whole** | Built. |

A difference that gets a `Clear` and all its rows is what it was sent as, so every reader of the log stays right. And then one rule serves chains, `--again` and the releases of 0.5: **what lies beneath a whole release is not needed.**
1. A whole release with a successor becomes a *base*, and *covers* the earlier ones. None of those can be withdrawn any more, and no later closure loads the covered ones.
2. A covered release is *collected* once no readable version, tag or draft lies between it and its base. So a tag costs one chain on the disks, and nothing in a night or a rebuild.

The record stays, with the `Clear` of a whole release, which may be what ended earlier edits. It is sealed like any other, so the catalog's memory does not grow. A fold reopens the records that it changes in its own commit.

**When.** A chain is rewritten once its deletions and the rows that they undo are a fifth of the others, or it has 64 differences. The base is at least two releases behind the head.
Under 20,000 dead rows, or 1,000 covered ones, it is not worth making anything final. A rewrite at a tenth would have met the aim for a rebuild, but would come every week, and would about double the cost of that night.

## Finding the dead rows
A difference deletes by text, so a holder cannot tell its dead rows by itself.

| option | |
|---|---|
| every holder reads all deletions, as the leader does in a purge | At 12 billion rows that is 1.2 billion deletions for each node, five times its own share, and 30 GB. |
| the comparison of two releases | It pairs structures by their shape, and this needs their labels. |
| **each deletion has an owner, by its hash, and holders ask the owners** | Built. Each node reads, keeps and writes its share. 16 bytes a row cross the network. If the deletions do not fit in a quarter of the memory for uploads, the hashes are cut into passes, and only the last writes. |

A chunk that loses nothing is kept as it is. Small ones are put together, unless that would join the scopes of two large sets of blank nodes, which one node would then have to compare.
The leader records the result only if it has as many rows as the chain adds, less those that it deletes. A node that has restarted has forgotten its deletions, and says so, since each question carries their number. Any failure starts the fold again, after a growing pause.

**For a purge by the holders,** `fold/holder` and `chain::on_holders` can stay as they are. `rows::Entry` then needs a chunk's position in the place of a release's, and the clearings and masks, which are few, go with each task.

## What else knew the chunks
| | |
|---|---|
| a withdrawal | It loads later replacements again, but only the first of each graph. A covered one comes back empty, so every folded release is now loaded again. |
| an edit that clears, or deletes from every graph | It masks what the releases before it supplied, so those are not covered until a purge or a reset. |
| `tessera backup` | Usually runs just after the night, as a fold does. It begins again if a chunk has gone. |
| `verify` | Names chunks by their numbers, so it holds a job during which nothing is folded. |
| the archive | Kept its last 720 backups, which at two a night are a year of chains. Those from before a fold now stay only within 2.5 times the present size. |
| packs | The `Clear` of a collected release kept its whole pack alive, in the archive and in the volumes. The test found that only when the archive happened to pack several nights together. A pack that is under half used is now written anew. |
| salvage | Disks of two ages would have given an emptied chain beneath a difference. A release counts as covered only if its base is known as one. |
| a base that is lost and withdrawn | Closures still have the stamps of the releases beneath it, so they are rebuilt. |

The catalog's simulation folds at random from old copies of the catalog, and catches two planted bugs: collecting what a version needs, and withdrawing a base.
At seed 77 it found a real one: a release that was withdrawn from the middle of a chain was missing from a base that older versions shared with it. Such a rewrite is now refused.
A third planted bug, folding while a run loads the old chunks, went unnoticed in 100 seeds, since the simulated releases have no facts. It is caught now that the simulation compares the chunks of what an attempt loads before and after each fold.

## Figures
Thirty nights of `generate --dump blank --triples 2M`, on three nodes of one worker with eight partitions and `keep-changes 0s`. It is one run of a test build on a crowded machine, so trust the bytes.
Night 30, its rebuild and a fresh load had the same fingerprint. The graph grew by 19%.

| after night | 0 | 10 | 13 | 15 | 25 | 27 | 30 | a fresh load of night 30 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| chunks on all disks, MB | 28.4 | 38.1 | 41.1 | **34.5** | 44.9 | **37.5** | 40.7 | 33.7 |
| a backup, MB | 9.4 | 12.4 | | 11.4 | 14.6 | | 13.4 | |

The chain was rewritten in nights 14 and 26. So the chunks stay between 1.1 and 1.4 times those of a fresh load, and a backup after ten nights is 1.31 times the first.
A rewrite took 3 to 5 CPU seconds, where the first release took 9 and a night 6. **So every twelfth night costs a third to a half of a first load more,** in the background. Until the kept versions have moved on, the disks hold both chains.
A rebuild took 10.8 CPU seconds after night 30, and 11.5 after the fresh load. After night 10 they were 10.2 and 10.9. At this size much of that does not depend on the rows.
No rewrite was run on more than 2 million triples, and none with several passes but in a unit test.

## What is left
- **Whole releases are loaded up to three times.** One is covered only when its successor is final and older than the kept versions. So under `--again` each night, a rebuild loads two or three releases. To skip those too, withdrawing a whole head would have to load the release beneath it.
- The last releases of a graph that was dropped stay, so that the `DROP` can be withdrawn. So do withdrawn releases until a later base covers them.
- A backup from before a rewrite cannot refill the new base, and neither can a resend. A restore into an empty cluster works, and the archive follows within seconds.
- If both sides of a fork have purged, and only one has folded, the lost purge is not repeated without `--accept-data-loss`. A lost deletion from every graph that goes back beneath a base masks nothing.
- The closure's own history: see [merging](merging.md#nights-whose-changes-are-kept).
