# Two old history files were trusted because they were alike

**How it showed.** Both copies on the only node that knew of a lost batch went back, and `history.end` did not. The node raised no alarm over the batch's chunks,
and `salvage` succeeded without the batch and without `--partial`.

**Cause.** Copies that were alike overruled the note, since a crash just after both were written anew left them with an old one.

**Fix.** The note is now written and synced between the two copies, so one always reaches it. If none does, the node is in doubt, and `salvage` counts its chunks without a record as a possible loss.

**Tests.** `a_node_whose_history_files_are_both_older_than_their_note_reports_its_chunks` (storage), and two more cases in `consensus/history/end.rs`.

**Cost.** One more sync whenever the file is written anew: at a start, a purge or a repair.
