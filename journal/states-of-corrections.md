# The states of corrections

## The problem
Once edits outlive releases, a source may replace a corrected value by a third, and both are asserted for good. Someone has to be told, each night, without a pass over 12 billion rows.

## Options
| | cost of a night | outcome |
|---|---|---|
| replay each correction against the head's chunks | the head | The first plan. Dropped on paper. |
| keep each correction's state, and move it on by the night's difference | the difference | A new kind of state, which withdrawals, drafts, purges, folds and backups must all carry. Its first value still needs the head. Dropped on paper. |
| **ask the closure** | the corrections | The stored quads have a stamp for each edit and each release's row. So one look-up tells whether a correction still has the last word, and whether the head has its row. Nothing new is stored, and a draft's closure answers alike. |

A version without a release looks only at its own edits. A later try of a publication looks only at the edits since the last.

Three nodes with one worker each, in a test build on a busy machine. Each correction replaces one value. The figures are CPU seconds of all nodes, from two tries.

| head | corrections | list them | a refused publication, with 200 new conflicts |
|--:|--:|--:|--:|
| 0.5 million | 2,000 | 0.33 to 0.40 | 0.33 to 0.34 |
| 8 million | 2,000 | 0.42 to 0.46 | 0.38 to 0.43 |

That is 0.2 ms for a correction. Comparing the larger night with its head took 6.2 s. A try with 20,000 corrections had not saved them and run within 100 s, and was stopped.

## What is a conflict?
The design said: the masked row has left the head, which has another value for that subject and predicate. That is wrong for properties with several values. If a curator deletes one of three diagnoses and the source follows, the other two would stop the night.
So the other value must be *new*: supplied when or after the masked row left, or after the mask. The first half catches a curator whose draft is published after the night.
A value that someone has edited is no rival. So a conflict is settled by ordinary edits, and needs no state of its own.

A changed structure of blank nodes has new labels, and nothing links it to the old one. A masked row counts as back if the release that took it out, or a later one, has brought a row with the same predicate and object. That can be another structure's.

## Through a fold
A base has all older rows, so after a rebuild or a restore they looked as new as it, and none seemed to have left. Agreed corrections became conflicts. The opposite went unnoticed until the mend: a conflict of a mask that came after its night became `agreed`.

| option | |
|---|---|
| record each correction's state | A row that still applies can leave later, and its state then depends on ages from before the fold. |
| keep the rows near corrections in the covered releases | Rebuilds would give the right stamps by themselves. But no release could be collected, and whole ones would have to be read for those rows. |
| have each edit record the values that it saw | Every deletion would read first, and the edits that exist lack it. |
| note the sequences in which those rows came and went | A restore may change them. |
| **note the order of those events, as hashes in the base's record** | Built. The closure tells it in a few look-ups for each masked row, and backups carry the record. It takes 8 bytes for each other value of a masked row's subject and predicate. |

## Reasons
A reason is free text, so no search can tell whether it names an erased person. Every purge erases all reasons, as it does the texts of updates in drafts. It travels in a header, because URLs go into logs that no purge reaches.

## Retiring
| | outcome |
|---|---|
| a row that says "no edit" | It needs a fifth cause in the stamps, and a band in every replay. |
| **withdraw the batch** | Nothing new in the engine. A batch that also edits a graph without a source is refused. |
| the same, even after a purge (984c7148) | The added rows went, and the hashed masks ended. But protection and confinement judge a withdrawal by rows that the purge has erased, so it passed both. And a salvage took a purged batch that is withdrawn for a fork. An independent test found both, and it was taken out. |

## What is left
[A later entry](notes-for-corrections.md) mends most of these.

- A purged correction cannot be retired. The opposite edit undoes it, but is a correction too.
- A purge leaves masks only as hashes, so nothing can be looked up for them. A new value beside one that the same correction adds counts as a conflict, which errs towards telling. A correction that only deletes is never in conflict again.
- A fold notes the ages only of values that are then asserted, and for edits that then exist. So after a rebuild, a value that a withdrawal has brought back counts as new, and a later mask of a row that had left before the base is `agreed`. [A later entry](retries-and-late-edits.md#states-of-corrections-through-a-fold) settles both.
- The masks of a `PUT` or `COPY` that release 0.5 saved name no rows, and are not listed.
- Listing reads one chunk for each correction.
