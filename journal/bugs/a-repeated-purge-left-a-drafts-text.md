# A purge that came back from the archive left a term in the log of the catalog

**Found** by an independent check of the promises. The term was in the text of a draft's update, and stayed in `catalog/` on nodes that were ready.

**Cause.** The log is replaced by a snapshot when a purge is recorded. A restore records it at once, and replaces the drafts only when their batches have come.

**Fix.** Another snapshot is taken then, and none from before counts as erased (`Catalog::is_rid_of`).

**Test.** `a_purge_that_comes_back_from_the_archive_erases_the_text_of_a_drafts_update`.

**Cost.** None.
