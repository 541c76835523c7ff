# A job's own steps were taken for edits

**Found by** an independent test of the nightly job.

**How it showed.** An unchanged file was passed over after the job had moved or dropped its graph, so the next `MOVE` failed, or the graph was published without the file. An unchanged replacement left the files that the job had added to its graph.

**Cause.** Since the mend of repeats, only another replacing file made a file due.

**Fix.** See [repeating a file](../repeating-a-file.md#a-step-of-the-job-or-an-edit), which also says what stays open.

**Test.** Four in `cli/tests/drafts/repeats.rs`, one for each job.

**Cost.** An update that copies or empties graphs has a longer record, by 8 bytes a graph.
