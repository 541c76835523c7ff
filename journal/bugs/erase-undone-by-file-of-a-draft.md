# A file that was in a draft during an erasure brought the person back

**Found by** an independent test of the clients. **Shown by** `erase-undone-by-next-nights-draft` and `erase-undone-by-release-superseded-in-draft`, with status 0.

**Cause.** `ingest` did not look for the file in other drafts. And it counted only erasures that come later in the order of batches, while a draft's batches get their places when it is published.

**Fix.** It lists the open drafts, which is one more request, and also counts an erasure that was saved later than a file that has lost triples.
That missed discarded drafts and confined tokens, so [a note](erase-undone-by-file-of-a-discarded-draft.md) has taken the place of the list.

**Test.** `a_file_that_an_erasure_has_cut_in_a_draft_is_not_sent_again`.
