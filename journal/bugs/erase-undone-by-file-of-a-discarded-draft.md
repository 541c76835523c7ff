# A file that an erasure had cut in a draft counted as new

**Found by** rereading [the fix for open drafts](erase-undone-by-file-of-a-draft.md). Once the draft was discarded, or if a token that is confined to datasets sent the file, the person came back with status 0.

**Cause.** Only the draft had a record of the file, and a confined token cannot list drafts.

**Fix.** For each file of a draft that anything has undone, `erase` saves an empty live batch whose id has the file's hash. `undone-by` tells anybody of it who asks about that file. A batch needs no new format, and backups keep it.
A list in the catalog, filled when a draft is discarded, would have needed both, and a bound.

**Cost.** One small request for each new file, in place of one for each command. A file that its draft had superseded is refused once, even if it is innocent. An erasure by release 0.4 left no note.

**Test.** `an_erasure_in_a_draft_outlasts_it_and_stops_a_confined_token_too`.
