# With the grid, a reasoning process aborted now and then

**Shown by** `promise-grid-process-aborts`: "panic in a destructor during cleanup" in a few of a hundred nights.

**Cause.** Once an attempt is published, each node kills its process, whether or not its neighbours have closed their links. Timely's guard of a broken link panics when it is dropped, which was caught.
But the grid has two guards, for the row and the column, and the second was dropped while the first unwound.

**Fix.** They are closed one after the other, and none is dropped after one has failed (`engine/worker/launch`). The nodes still do not wait for each other, since by then nothing depends on those links.

**Test.** `a_process_whose_row_and_column_both_break_at_the_end_does_not_abort`.

**Cost.** None.
