# An id lives in one place

## The problem
Up to 0.5 a draft's batch could be sent live too, or to another draft. When one copy went live, the others were renamed and became its *twins*. A twin was to take effect only where its draft's order needed it,
and a withdrawal was to take all twins along. So a withdrawal, a purge, a publication and a draft's run each guessed what the sender had meant, from records that a purge erases.
Three journal entries of fixes later ([one](bugs/twins-in-open-drafts.md), [two](bugs/twins-outlasted-their-batch.md), [three](bugs/twins-with-long-ids-or-after-a-purge.md)), three known issues were left.
After a purge a twin undid a live deletion, a restored draft could be published without a triple, and a sound draft could be refused.

## What we chose
The catalog refuses an id that another draft has, with 409. A live id that is sent to a draft is a repeat, as before. Nothing treats two batches as one any more.

That alone would break the nightly job. `ingest` derives an id from the file, and the guide has a refused draft stay while the next night uses another. Its unchanged files would get 409 every night.

| for a derived id that another draft has | outcome |
|---|---|
| Refuse it. | One refused night holds up all later ones, against the guide. |
| Move the batch to the new draft. | The old draft changes behind its owner's back. |
| Put the draft's name into every derived id. | No file is ever refused, but each draft's files need the check below, and a file that is sent live beside its draft goes unnoticed. |
| **In a draft take the next number, and live refuse it.** | The nights go on. Whoever sends a file live while it waits in a draft is told so. |

Two drafts may thus have one file under two ids. A plain file keeps the blank nodes of its first id, so publishing both doubles nothing. But the second publication could undo what has happened since the first.
So a publication is refused if a batch's content, or its file, has gone live since the batch was sent, and has been withdrawn or edited there (`http/draft_conflicts`). That guesses nothing: it is a case of the rule that
a publication overwrites no change which its draft has not seen. Where a purge has erased the rows of the edit, the live copy's lost triples tell of it. `--if-match` publishes all the same.

## What could not go
- **Renaming.** A restore can join two histories that have each used an id, and data of 0.5 can have one id in two drafts. The draft's batch still gets `ID-again-…` then (`catalog/drafts/ids`), and backups still find it by its first id. It is an ordinary batch.
- **`catalog/drafts/lost_publications`.** The review of the design listed it with the twins, by its header. It ends the drafts that an archive of 0.4 has seen published, and has nothing to do with them.

## Data of 0.5
| it has | now |
|---|---|
| a twin in an open draft | It stays a batch of that draft. The check above counts the whole live history as unseen, so it undoes no edit or withdrawal. |
| a twin that was withdrawn in its draft, after a batch that a purge has cut | The publication is refused. 0.5 tried to tell whether the purge had come first, and erred both ways. |
| a twin that was published | It is a batch of its own, which `withdraw ID` no longer takes along. |

## Wrong guesses
- The first check also counted a copy that its own draft had withdrawn before it was published. That copy was never live.
- It first ran before updates are evaluated again, and so hid their more exact error.

## Checks
Release 0.5 made four directories: an idle twin, a purged twin whose live copy was edited, one id in two drafts, and a twin that was withdrawn between two purges. Each was upgraded in place, and restored from its backup.
The first and third were published whole, and the other two refused.

Two scripts of earlier bugs send one file to a draft and then live, which now gets 409. So their scenes have ended: `drafts-twin-of-batch-outlasts-withdrawal` and `drafts-withdrawal-misses-file-that-went-live`.
