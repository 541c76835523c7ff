# An unfinished job's files were released

**Found by** a review of 0.6. The source lost the rows of the tasks that had not finished.

**Cause.** Only a file's own name was tested for the mark `_`, and not its folders.

**Fix.** A file below such a folder refuses the whole place, even if `--only` leaves it out. Passing over it, as Spark does, would silently drop a folder `_archive` that 0.6 had loaded, and would take the deleted rows of a Delta table.

**Test.** `a_folder_or_a_pipe_that_may_not_be_whole_or_in_order_is_refused`.
