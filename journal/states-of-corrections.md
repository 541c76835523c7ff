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

A changed structure of blank nodes has new labels, and nothing links it to the old one. A masked row counts as back if the release that took it out has brought a row with the same predicate and object. That can be another structure's.

## Reasons
A reason is free text, so no search can tell whether it names an erased person. Every purge erases all reasons, as it does the texts of updates in drafts. It travels in a header, because URLs go into logs that no purge reaches.

## Retiring
| | outcome |
|---|---|
| a row that says "no edit" | It needs a fifth cause in the stamps, and a band in every replay. |
| **withdraw the batch** | Nothing new in the engine. A batch that also edits a graph without a source is refused. |
| the same, even after a purge (984c7148) | The added rows went, and the hashed masks ended. But protection and confinement judge a withdrawal by rows that the purge has erased, so it passed both. And a salvage took a purged batch that is withdrawn for a fork. An independent test found both, and it was taken out. |

## What is left
- A purged correction cannot be retired. The opposite edit undoes it, but is a correction too.
- A purge leaves masks only as hashes, so nothing can be looked up for them. A new value beside one that the same correction adds counts as a conflict, which errs towards telling. A correction that only deletes is never in conflict again.
- Once old releases are folded into one and the closure is rebuilt, all their values look as new as that release. An agreed deletion from several values may then be listed as a conflict. No draft is stopped by it, since its base has it too.
- A corrected structure of blank nodes that misses a release comes back under new labels, uncorrected, and that is no conflict.
- The masks of a `PUT` or `COPY` that release 0.5 saved name no rows, and are not listed.
- Listing reads one chunk for each correction.
