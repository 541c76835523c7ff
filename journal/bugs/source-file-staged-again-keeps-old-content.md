# A file that was staged again kept its old content

**Found by** a review of 0.6. A mended file went to another node, and the release was saved with the first content.

**Cause.** Of two copies, that of the node with the lower number was taken, although their sums differed.

**Fix.** The node that stages a file tells all others to drop any other content of that name. If two still differ, the file is asked for again. The old content can still count if its node missed that message and the new one has since been lost.

**Test.** `a_file_that_is_staged_again_has_its_last_content_whichever_nodes_got_it` in `crates/cli/tests/drafts/staged.rs`.
