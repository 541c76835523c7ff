# A table from the pipe of a dead writer was released

**Found by** a review of 0.6. Half the patients were deleted.

**Cause.** Tables were opened as files, whatever they were.

**Fix.** A table that is no regular file needs a compressed name, or `--unframed`.

**Test.** `a_folder_or_a_pipe_that_may_not_be_whole_or_in_order_is_refused`.
