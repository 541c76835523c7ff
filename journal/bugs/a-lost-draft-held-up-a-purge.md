# The chunks of a draft that was discarded in a lost history held up a purge

**Found** in the review of drafts in lost history. The purge waited until an operator removed the files.

**Cause.** A node keeps chunks of a lost history until some node has had their record. A discarded draft leaves none, and neither does an upload that failed.

**Fix.** The history file notes which jobs had ended, when a draft ends and whenever the file is written anew. Whatever such a job saved is in the records before that note.
So a node whose file is whole claims their chunks, and a purge deletes claimed chunks even if no restore was needed.

**Test.** `a_draft_that_came_and_went_in_a_lost_history_holds_up_no_purge`.

**Cost.** One small record for each draft.
