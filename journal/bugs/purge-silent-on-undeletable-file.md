# A purge did not say that a node could not delete a file

**Found by** an independent test of disk faults, as a lead.

**How it showed.** The purge stayed at "erasing". Only that node's log had the error, without the file's name.

**Cause.** The node tried again for ever, and told nobody. It also stopped at the first such file, and so kept others that it could have deleted.

**Fix.** It deletes the others, and records the error in the catalog. The run's `waiting_for`, and so the command, name the node, the file and the error. The purge rightly goes on waiting.

**Test.** `a_purge_names_a_file_that_cannot_be_deleted_and_deletes_the_others`.

**Cost.** One command for each new error.
