# `erase --no-purge` missed a draft that was made while it asked

**Found by** an independent test of erasure.

**How it showed.** A job delivered the person to a new draft while the command waited for "yes". The command succeeded, and the publication brought her back. A draft that was published meanwhile made it fail with 404.

**Cause.** The last check looked only in the drafts of the first search.

**Fix.** It repeats the whole search, and so fails with "sent again meanwhile".

**Test.** `an_erasure_without_a_purge_looks_again_in_the_drafts_that_there_are_by_then`.

**Cost.** None.
