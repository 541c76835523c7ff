# A quiet night undoes a curator's edit

**Found by** the review of 0.4. **Shown by** `drafts-quiet-night-undoes-curators-edit`: the unchanged file was published again, and a withdrawal of consent was gone.

**Cause.** `ingest` took any later batch for a later release.

**Fix.** The file is passed over, with a line that names `--again`. This changes a default. See [repeating a file](../repeating-a-file.md).

**Test.** `an_unchanged_file_takes_back_no_edit_or_erasure`.
