# A publication overwrites no change that its draft has not seen

## The problem
A draft's changes were put at the end of the order, whatever had happened since. Tuesday's release could wait in a draft, and then replace Wednesday's.
Three special checks caught parts of this: for an update that empties a graph, for a file whose like had gone live too, and for a release whose import a rival had replaced. Each read the history in its own way, and the model of writes had to accept either answer.

## What has a draft seen?
| choice | outcome |
|---|---|
| its present base | A failed publication moves the base, so the second try would pass. |
| its first base, for good | The only remedy for a conflict is to discard the draft. It is also lost in a restore. |
| all that was saved when a change was sent | A change could then undo an edit that `diff --draft` does not show, since reads see the base. |
| **the base when each batch was sent, and what waited for a run when the draft began** | Chosen. Sending a batch again after a failed publication settles its conflict. The catalog writes this into the batch's record, so backups and salvage carry it. |

The second half is needed because `ingest` starts no run. Without it, `ingest --replace` followed by `ingest --draft --replace` would conflict with itself. Withdrawals have no sequence numbers, so those that wait are listed.

## Heads
The records suffice: take the live `Sources`, undo the unseen changes, and compare.
A release that is stored as a difference is wrong on any other head, so that test is apart, and `--force` does not skip it. If the same release has gone live meanwhile, it is withdrawn in the draft. Applying it again would double its new blank nodes.

A difference was first read on whatever base its draft had, which could lack the head that it was compared with, or have a later one. An independent test found that `diff --draft` then showed a graph that nobody had sent.
Now a read first moves the base onto that head, or is refused. For the same reason a difference counts as having seen its head, even if the draft began earlier.
`run --draft` still moved the base onto a later head, and reported the mixture. It now leaves the base of such a draft where it is, and a run's report is refused like any other read if something else has moved it.

The first version let nothing override any conflict of heads. Six older tests, four of them random histories, publish whole releases over each other on purpose, which is harmless if it is said. So only differences are exempt.
Two jobs that share a staging graph, and leave their release in it, now conflict. Jobs that `MOVE` from it do not, since both leave it without a head.

## Rows
An exact answer needs each row's last edit before the base, which may be anywhere in the history. So there are three steps, and nearly every publication ends with the first.
1. The records: no unseen batch reaches the draft's graphs, or both sides only add. Releases take no part, so a night ends here.
2. The smaller side names the triples, and both are replayed. Triples in which all unseen rows agree with the draft are dropped.
3. For the rest, the graph's earlier edits are replayed, to see whether the live value has really changed. Beyond 20 million rows that is skipped, and a disagreement counts as a conflict.

A later try looks only at the batches since the last one.

Outside a source's graph, a mask and no edit have the same effect, so `DROP` does not conflict with a live deletion. **A wrong guess:** that they are also the same when asking whether the live value has *changed*. Then a curator's deletion of a row that had gone live since the base was no change, and the draft brought the row back.

## Purges
A purge erases the evidence on both sides.
- Live deletions go with the rows that they deleted. So the purge compares each draft first, and records with its batches how far it has compared, and which one conflicts. Refusing every draft that has not seen a purged deletion would have been simpler, but each erasure is such a deletion. That rule is left only for a batch that comes while the purge runs.
- A draft's deletion of a triple that no graph holds must not stay as text. It stays as a keyed hash. A hash cannot delete, so the publication is refused if any live batch has brought that triple since, even a release.

## What is left
- That last case is the one in which a night stops a curator's draft.
- After a purge nothing shows that a mask has ended. A draft that adds the row passes then, where it would have been refused. It was to override that mask anyway.
- `Seen` goes by sequences and versions. A lost draft that a restore brings back counts only the common versions as seen. But a lost batch may get a place among those that waited when a surviving draft began, and then counts as seen.
