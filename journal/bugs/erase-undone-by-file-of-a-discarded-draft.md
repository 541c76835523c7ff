# A file that an erasure had cut in a draft counted as new

**Found by** rereading [the fix for open drafts](erase-undone-by-file-of-a-draft.md). Once the draft was discarded, or if a token that is confined to datasets sent the file, the person came back with status 0.

**Cause.** Only the draft had a record of the file, and a confined token cannot list drafts.

**Fix.** For each file of a draft that may have lost triples, `erase` saves an empty live batch whose id has the file's hash. `undone-by` tells anybody of it who asks about that file. A batch needs no new format, and backups keep it.
A list in the catalog, filled when a draft is discarded, would have needed both, and a bound.

An independent test of that fix found five bugs in it:

| how it showed | cause |
|---|---|
| A file with an `--id` brought the person back. | Only derived ids were noted. Any other id is now hashed. |
| So did a graph of Python with blank nodes. | Its hash has their labels. Its name has not, and is hashed instead. |
| So did going back to a file that its published draft had superseded, before the purge. | The note was read only for a file without a batch. It now counts for any batch that was drafted before it. |
| An innocent replacement was refused. | An addition to its graph counted as undoing it. |
| After `erase --no-purge --block`, an unrelated deletion could not be withdrawn. | The note counted as an erasure that no block guards. |

**Cost.** One small request for each new file, in place of one for each command. A file that its draft had superseded is refused once, even if it is innocent, and so is any file under the `--id` of one that was cut. An erasure by release 0.4 left no note.

**Test.** `an_erasure_in_a_draft_outlasts_it_and_stops_a_confined_token_too`, and `drafts/erased_files.rs`.

**Left.** A second erasure's note has the id of the first, so it is a retry and keeps the older place (`erase-second-erasure-leaves-no-note`). Notes need a number, as repeated files have. It was found too late for an attempt.
