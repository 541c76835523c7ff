# Bugs in the rule of resets

**Found by** an independent test of [that rule](../repeating-a-file.md), minutes after it was written.

| how it showed | cause | fix | test |
|---|---|---|---|
| A donor whom a curator had deleted came back. | The job's own deletion of one property was blamed, since nothing of the file was left. | Only the batch that took the last of it counts. If a purge hides which that was, the file is refused. | `a_cleanup_by_the_job_is_no_reset_…` |
| Withdrawing a deletion brought nothing back, and a wholly deleted file was never loaded again. | A quiet night saved anew what edits had left of a second file. | That mechanism is gone. | `a_quiet_night_of_two_files_…` |
| A quiet night's draft undid a deletion that was made while it was open. | A source of several files is sent again. | The publication compares those repeats with the live batches since, and is refused. | the same |
| A loop over patches of one name undid an edit. | Each made the other due. | Such a patch is refused. So is a standing patch that an added file has undone. | `a_patch_that_its_own_sender_has_undone_is_refused` |
| A correction reached only the graph that had been dropped. | The reset hid that an earlier file of the command had undone it. | That file counts first. | `a_patch_follows_the_file_before_it_in_all_graphs_…` |
| An erasure in another graph stopped a job of two files. | An erasure counted once anything had undone a batch, even an addition. | Only a removal can hide a triple from it. | `a_quiet_night_of_two_files_…` |
| After `COPY` to a backup and a `MOVE` by another token, a file was passed over. | That looks like the return of an edited copy. | An added file or a patch is refused. | `a_cleanup_by_the_job_is_no_reset_…` |
