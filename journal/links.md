# Telling the sides of a fork apart

## The problem
A restore of lost history must know which of the cluster's changes the lost side also had. Release 0.4 guessed: batches by their sequence numbers and `saved_ms`, and a draft's changes by
their positions and `saved_ms`. The review of 0.4 broke each guess. A large draft skips a million numbers, a resent file gets a new number and time, a draft's batch keeps the time of its upload,
and withdrawals have no time at all. Nothing said that a draft had ended.

## Options for batches
Only the last was built. The others lost on paper, each to a case that it cannot decide.

| option | why not |
|---|---|
| Better guesses, by versions too | Both sides number their versions alike, and a batch that waited at the fork has the first lost version. It stays for records without links. |
| The id of a job in each record | It says whether the cluster made a batch, but not where a lost one belongs: each restart of the lost side skips a random number of ids. |
| The epoch of the voters | The lost side may go on in the epoch from before the fork. And a history file stamps old records anew whenever it is rewritten. |
| **A link: an id, and that of the batch before** | |

The links of a lost batch lead back to a batch that the cluster has. A salvage also lists the places of batches that it lacks, or that were sent on both sides, or the chain would break there.
A link takes about 35 bytes in a record.

The order after a restore is the one that there would have been without the loss. So a resent batch goes back to where it was first sent. Leaving it at its later place keeps the cluster's own order,
but lets a resent release undo the lost correction that had followed it.

If all batches since the fork only add, nothing is numbered anew, and no version is dropped. The lost ones then get *new* links, as if they had been resent. If a second disk later shows a lost
replacement after them, they move back with it. With their old links, that replacement would have come after the cluster's own batches.

A new cluster that gets both sides knows that there is a fork, but not which side went on. It asks if any batch since the fork removes, and then goes by the clocks, side after side.

## Options for the end of a draft
| option | |
|---|---|
| An event for good, as for a purge | Each save in the console is a draft, so the catalog would grow for ever. |
| **The set of ids that a history has had, less the open drafts** | One range for each restart of all voters. 0.4 had this in history files, but dropped it in every comparison. |

Each change of a draft now takes the id of a job too. So the same set says which *changes* a side had when it ended a draft, and an end takes just those with it.
A history file gets that set with each change of a draft: some 100 bytes, and 30 more for each restart.

## Options for restoring drafts
| option | why not |
|---|---|
| Keep sending them change by change, before the version | The cluster could refuse nothing up front, and could not know what is still to come. |
| Change the drafts at once, with empty batches that are filled later | Every reader of a draft, and every history file, would have to know of such batches. |
| **Decide in the first command, and swap when the last chunk has come** | |

So `PUT /admin/restore/drafts/{name}` has gone, and the batches of drafts are awaited like live ones.

## Wrong guesses
- That a draft's purged record could simply stand in for the batch which the other side has published. The command then sent the live batch's chunks, with the erased person. A salvage now makes one batch of the two.
- That the records of versions still follow from the order of batches. They do not once a resent batch has moved. A backup now has the lists of the versions concerned.
- That a salvage may report every place that it finds. A history file keeps a batch's place from before a restore, and a later salvage took that for a new fork.

## Checked by
`drafts/forked_histories.rs` plays random changes, publications, discards and purges on both sides, interrupts the restore, and compares with a model. It then does so again through a backup or a salvage.
Its first 80 histories with the archive and with sealing found three mistakes that the chosen cases had missed:
- A routine purge in a lost draft took triples out of batches that the cluster had published from it. Only an erasure does that now, and otherwise the restore asks.
- A patch that was purged in its draft before the fork, and published after it, made the restore ask for nothing.
- Once the batches of a repeated purge were sealed, a salvage took a lost batch among them for one from before that purge, and refused it.
