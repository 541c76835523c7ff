# A publication without a run could not be stopped

**Found by** an independent test of the nightly job.

**How it showed.** After Ctrl-C, `run --cancel --draft` found no run, since the publication was waiting for a live one. The draft went live later, with nobody waiting for it.

**Cause.** A publication had come to outlast its request, and only the cancelling of a run ended it.

**Fix.** The catalog counts a draft's cancellations. A publication that began under a lower count is refused at its place in the log, on whichever node it runs.
An independent test of that fix found that a cancelled run was a 503 while a node was down, so the command began again by itself. It is now always a 409.

**Test.** `a_publication_is_stopped_even_while_it_has_no_run` in `cli/tests/drafts/live_writes.rs`.
