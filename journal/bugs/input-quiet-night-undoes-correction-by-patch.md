# A quiet night undid a correction that the job's token had made by a patch

**Found by** an independent test of the nightly job. A graph was loaded and patched in one version. The next `ingest --replace` of the unchanged file brought back a deleted consent, with status 0.
A base file with nightly deltas lost its earlier deltas in that way. With a standing opt-out, a run between the two steps of a quiet night published what the patch deletes.

**Cause.** A patch file of the same token and version counted as a step of the job, even if it was live and the job worked in drafts.

**Fix.** Such a patch is unclear, so the file is refused, with advice. Beside a job in drafts a live patch is an edit, in any version. [The options](../repeating-a-file.md#a-patch-of-the-jobs-own-token).
The same mistake was made for a file that was added live beside a job in drafts: a quiet night removed it. That is now refused. A draft on an empty cluster did not mark its batches as drafted, and now does.

**Cost.** A job that replaces a graph and patches it with the same token is refused on quiet nights, until it has two tokens or `--again`.

**Tests.** `drafts/corrections.rs`, and `a_job_that_patches_its_own_replacement_is_told_what_to_do`, which takes that job over from `the_usual_jobs_are_not_refused`.
