# How edits outlive a release

**The problem.** A release emptied its graph, and so ended the curators' corrections there, with status 0. A purge would have lost them a second time, since it keeps only what is asserted.

**The goal.** A row is asserted if the filter passes it, and either its last edit adds it, or its source's head has it and no edit masks it. Edits then commute with releases, and a purge changes no later outcome.

## The log keeps its order
| option | outcome |
|---|---|
| carry the corrections along, in each release's chunks or in a patch behind it | Every reader of the log stays as it is. But the copy outlives a withdrawal of its edit, and the node must replay the graph's edits for each release. Dropped on paper. |
| let a release take its head's place in the order | The `Clear` of a `PUT` then stands above all later releases, and masks them whole. Dropped on paper. |
| two bands of stamps, with edits in the upper one | The first design. The engine needs no change. But a reset moves all earlier edits of its graph into the lower band, and its withdrawal moves them back. Those may be sealed, and an edit of two graphs lies in both bands, so chunks, shares and all readers would have to be cut by graph. Dropped on paper. |
| **fold two values for each quad, in the order of the log** | Chosen (ad8562bb). A batch has one *band*, which follows from its record and never changes. |

`rdf::Standing` is that fold, in six lines: whether the head supplies the quad, and what its last edit says.

| band | which batches | what its rows do |
|---|---|---|
| `Release` | a release with `keeps_edits` | They set what is supplied. |
| `Reset` | a first release, `--again`, every release of 0.5, and an update that only drops | The same, and its `Clear` ends the edits. |
| `Edit` | all others | They add and mask. A `Clear` or a deletion without a graph masks what is then asserted. |

So old logs mean what they meant, and the upgrade rewrites nothing. The engine, purges, `verify`, `InForce` and the search for imports all use that one fold.

**In the engine** a stamp got a *cause* (edit, reset, supply, retraction), and its change says what came of it. So readers still look only at the last stamp, and netting works all of them out anew when one comes or goes.
A withdrawn reset brings the earlier edits back with nothing loaded again. A clearing is still stored as its difference, so a withdrawal reloads the next one of each band. Stamps of 0.5 are bare sequence numbers, and a high bit tells the two apart.

The random histories of `conformance` found one bug: a deletion from every graph is filed under the least id, which I took for no graph. It is an ordinary term's, so that graph got a mask.

## Masks in a purge
A purge erases both a mask and the row beneath it. The mask stays as a keyed hash, and later releases lose the row as they come in.

| where the hashes are | outcome |
|---|---|
| settings, as the filter's | Backups have them. But each needs the reset that it follows, and says nothing of its edit's sender or reason. Not built. |
| made-up rows in the edit's chunk | Any size fits. But the engine would load them, and every count of a batch's rows and each cut of a restore would have to skip them. Not built. |
| **the edit's record** | Chosen. Volumes, backups, the archive and salvage needed no line, and `Sources` folds them with the heads, drafts included. |

A hash has 96 bits of SHA-256, and 32 of XXH3 that rule out nearly all other rows of a release. The purge finds the masks by replaying only the triples that edits delete, and halves that set until it fits in memory.
A mask takes 22 bytes of a record, so a purged deletion of millions of a source's rows makes a large one. That has not been measured.
A masked row with a blank node also needs [its structure remembered](remembered-structures.md).

## A correction names its rows
What a `PUT`, a `COPY` or a deletion without a graph does depends on the release beneath it. Replayed, it would change when that release is withdrawn, and no such release could be folded.
A `PUT` would also add every row that it keeps, which no release could then take away. So where there are sources, these are updates that read, and are saved as the rows that differ.
The deletion reads only its own triples, so unrelated writes do not overtake it. Without sources nothing has changed.

These still go by replay, which is right but holds back the folding of earlier releases: a patch's deletion without a graph, an update that adds before it deletes, `DROP` followed by `INSERT`, an update in a dataset, and old logs.
After such an edit `verify` first took any row that it might have masked for masked, and so passed a closure that lacked it. It now replays all batches for those rows, as it does for its sample.
Walking back through the earlier releases would have read less, but was a second fold of the standings, and one that runs backwards.

## A publisher's patch
`ingest --source G night.rdfp` is saved as a release's difference from the head. So withdrawals, drafts, masks and the filter needed no line for it.

| option | outcome |
|---|---|
| a batch of the kind `Patch` in the release's band | The comparison and the fold would each have to find it among a chain's replacements. Not built. |
| work out the exact difference first | That reads the whole head, which a patch is sent to avoid. Not built. |
| **a difference that is marked as inexact** | Chosen. It may add a row that is there, or delete one that is not. The comparison already takes every row of such a subject for a suspect. |

Within one batch the comparison lets a deletion win, and the fold an addition. So the node reads a patch whole and keeps the last row for each triple, in up to half of its memory for uploads. A larger patch is refused, and must be cut.
Blank nodes are refused too: a deletion could never name one, and would do nothing without a word.

## Withdrawals
Only a source's head can be withdrawn, unless it is lost. A later release counts on the ones before it, for its unchanged rows and for having ended older edits.
The model found the case across drafts: one withdraws the head, and another publishes a release on top of it. The first is then refused.

## Sources of several graphs
| a release of quads is | outcome |
|---|---|
| a replacement for each graph, held and saved together | All that works for one graph works. But the command must split the files by graph, a blank node cannot span two graphs, and the filter cannot follow a record across them. Dropped on paper. |
| one replacement, with the hashes of its graphs | The earlier plan, since a graph's IRI may spell out a person. But heads, corrections and clearings all need the IRIs, and a purge drops the chunk that has them. Not built. |
| **one replacement under an IRI that stands for the source, with the IRIs of its graphs** | Built. Chains, senders, ids, withdrawals and folds go by that IRI, and needed no line. The release is also the head of each of its graphs, so corrections, plain files and drafts treat those as any source's. |

- The graphs are known only once all rows have come. So such a release is always staged, and rights, protection and owners are checked then, and owners again with the commit and with a draft's publication.
- A graph that a release lacks has no source any more, but keeps its corrections, since the next release may have it again.
- Once a `DROP` has taken one graph from it, the next release is saved whole. The comparison would find that graph unchanged.
- A base does not clear a graph that an earlier release has emptied, since that may be another source's by now. So it covers all earlier releases or none.
- The names stay in the records, as that of a single graph does, and `erase` says so. Each record has all of them, which is why there are 1,000 at most.

## What is left
- A purge forgets a draft's deletion of a row that no live graph has. Its hash holds for later releases, but not for one that went live before the draft did.

- A deletion that 0.5 has purged left no hash, so the next release brings its row back.
