# One chain of commits

**A proposal. Nothing here is built.** What is said of today's code was read at 3f7a689b. Sizes are guesses unless they say otherwise.

## The problem
What clients have been promised is recorded in five forms, in about 7,100 lines with forks, restores and salvage (measured on 0.5).

| form | where | why it was added |
|---|---|---|
| open records | the catalog, in memory and in Raft's snapshots | to decide whether a write may be saved |
| volumes | files of sealed records, `node/ledger` | [a long history](sealed-records.md) did not fit the memory |
| history files | each node's own log, `consensus/history` | to notice old disks, and to salvage without a catalog |
| manifests | a backup, as JSON, `api/backup` | to outlive the cluster |
| pages | the archive, `backup/archiver` | to add to a backup without writing all of it |

Each new kind of write must enter all five, and each pair has its own comparison. A record is also changed after it is saved: by a withdrawal, a version, a purge or a refill. So no form can be checked by a hash.
Forks are told apart by three means: links between batches, vectors for settings, and positions in drafts. Most losses that were found late in 0.4 and 0.5 were a kind of write that one of these had left out.

## The design
A **commit** is an immutable record: the hash of its parent, the era, and one event. An event is whatever cannot be computed again:

- a batch, with its chunks' labels, for the live data or for a draft;
- a withdrawal, rules, a setting, or the beginning, publication or end of a draft;
- a version, which names the last commit that it holds;
- a **rewrite**, which gives earlier batches other chunks. A purge, a refill and the folding of a source are all rewrites.

Drafts are events of the one chain, and not branches, so there is one order. The catalog's state machine makes the commit when it applies a command, so all nodes get the same hash with no further message.

A **page** is a run of commits, with the hashes of its first parent and of its last commit. It is the only format.

| today | becomes |
|---|---|
| open records | the last page, and a fold of the chain that is a cache: heads, ids in use, open drafts, settings |
| volumes | full pages, stored as files with copies |
| a history file | the last page again, on the node's own disk, and the labels of the full ones |
| a backup; the archive | a copy of the pages and of the chunks that they name, and one small file with the last hash |

Every comparison is then one question: is this hash an ancestor of that one? If neither is, the last common commit is the fork, and the lost side is the list after it. A restore applies those events again, as new commits that name their originals.
The doubts of `inputs/doubts` stay, since they are about meaning: a purge has seen only its own side.

## The hard parts
1. **Erasure.** A record can spell out a person, in a graph's name, a file's name or a reason. So a commit's hash covers a salted hash of those fields, and not their text. A purge writes the page again without the text and the salt, and the chain still holds.
2. **A chain only grows.** Updates make millions of commits. A rewrite may therefore carry the whole fold, and then the pages before it can go. Keep their last hashes, so that an old disk is still placed. Ids must stay known for retries, at 16 bytes each.
3. **Finding a batch by its id** needs an index beside the pages. The volumes have one now.
4. **Old data.** Formats 13 to 16 and their backups need one reader each that yields commits. It must give the same hashes on every node, and from a backup of the same history. Withdrawals of old formats have no place in the order but their version, which is enough.
   An old disk that turns up after the upgrade is converted alone, and must still meet its ancestor. That is the riskiest point, since a purge has changed the records. Hash only what no purge changes: id, sequence and link.

## Options that lose
| | why not |
|---|---|
| Keep Raft's log for ever. | It has commands that were refused, and needs the state machine of each release. That is what `legacy` cost. |
| A hash of the whole state, without a chain | It shows that two histories differ, but not where. |
| A branch for each draft | A publication would be a merge, and every reader would have to order two parents. |

## Steps
Each leaves the tests passing. Do not begin while the records of releases and edits are changing.

1. `Commit` and `Page` in a crate without I/O, with the fold. The catalog computes the hash beside today's links, and its simulation checks that the fold equals the state.
2. History files become pages. Their comparison becomes the search for an ancestor.
3. Backups and the archive copy pages. The manifests' code shrinks to readers.
4. Volumes become pages, and `fork`, `VersionVector` and the drafts' links go.

We guess that 3,000 lines would go, less 800 for the readers.

**Until then,** a new kind of write is a field of a batch's record, or a standing setting. Both already pass through all five forms.
