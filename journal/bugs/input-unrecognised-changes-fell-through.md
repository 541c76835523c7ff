# An unchanged file was passed over, or sent, where the rules did not recognise a change

**Found by** an independent test of the nightly job. All but the last ended with status 0.

| script | how it showed | cause |
|---|---|---|
| `input-cleanup-in-two-updates-leaves-graph-empty` | The graph stayed empty. | Only the deletion that took the last triple was looked at. |
| `input-standing-patch-of-quads-is-passed-over` | A donor who had opted out was live. | Both commands had to name the same graph. |
| `input-named-file-of-quads-is-never-superseded` | A retracted consent stayed. | Quads with an id counted as an edit. |
| `input-patch-before-file-undoes-quarantine` | A dropped graph came back. | An earlier file of the command overrode all else. |
| none: `COPY` to a backup, `MOVE`, and the file | The replacement was passed over. | Any `MOVE` after a copy counted as an edit. |
| four `drafts-quiet-night-…` | The publication undid an edit, a `PUT` or a withdrawal. | It knew a repeat by comparing hashes with the last replacement, began at each batch's own time, and ignored withdrawals. |
| `input-repeated-job-supersedes-its-named-batch` | The second file was gone, and the job failed. | An id takes effect once. |

**Fix.** [One rule, with refusal as the default](../repeating-a-file.md#one-rule-with-refusal-as-the-default), where the costs are too. A publication knows a repeat by its id, and compares it with all that happened live since the draft
first changed the graph. A file with an id that only a repeated replacement has taken out goes back as a twin of its batch.

A rereading of that fix found that a purge while the draft is open erases the rows of a deletion, so that nothing clashed. Now any purged deletion counts if the file's live batch has lost triples.

**Tests.** `drafts/short_jobs.rs`, and `a_patch_before_a_file_does_not_end_its_quarantine`.
