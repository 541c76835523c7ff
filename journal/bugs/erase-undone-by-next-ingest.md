# The next ingest undoes an erasure

**Found by** the review of 0.4. **Shown by** `erase-undone-by-next-ingest`: the same file brought the person back, with status 0.

**Cause.** An erasure counted as a batch that had undone the file.

**Fix.** The file is passed over, or refused if it is due for another reason. See [repeating a file](../repeating-a-file.md).

**Test.** `an_unchanged_file_takes_back_no_edit_or_erasure`.
