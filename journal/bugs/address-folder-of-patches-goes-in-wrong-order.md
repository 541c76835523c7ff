# A folder's patches went in the wrong order

**Found by** a review of 0.6. The source ended with patch 9 of 11.

**Cause.** Names were sorted by their bytes.

**Fix.** The folder is refused if the numbers in its names give another order. Sorting by number would be a guess too, for names that have hashes or dates.

**Test.** `a_folder_or_a_pipe_that_may_not_be_whole_or_in_order_is_refused`.
