# A job's own steps were taken for edits

**Found by** an independent test of the nightly job.

**How it showed.** An unchanged file was passed over after the job had moved or dropped its graph, so the next `MOVE` failed, or the graph was published without the file. An unchanged replacement left the files that the job had added to its graph.

**Cause.** Since the mend of repeats, only another replacing file made a file due.

**Fix.** See [repeating a file](../repeating-a-file.md#a-step-of-the-job-or-an-edit), which also says what stays open. An independent test of the first mend found that it missed a second `DROP`, `DELETE WHERE` over all graphs, the target of a `MOVE` and an added file with an `--id`. It also undid edits: it took the subtraction of another graph for emptying, and one emptied graph of a file for all.

**Test.** Five in `cli/tests/drafts/repeats.rs`.

**Cost.** An update that copies or empties graphs has a longer record, by 8 bytes a graph.
