# The job fails on a quiet night

**Found by** the review of 0.4. **Shown by** `drafts-night-without-changes`: `draft publish` found no draft.

**Cause.** A draft began with its first change.

**Fix.** `ingest --draft` creates it by `PUT /drafts/NAME`, and publishing an empty draft gives the latest version. See [repeating a file](../repeating-a-file.md).

**Test.** `an_unchanged_file_takes_back_no_edit_or_erasure`.
