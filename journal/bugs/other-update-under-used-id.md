# An update that reads was taken for a retry of any request

**How it showed.** `input-other-update-under-used-id`: a second `DELETE WHERE` under a used id reported the first one's counts, and deleted nothing.

**Cause.** A retry may find other solutions, so contents were not compared, and nothing else was.

**Fix.** The batch's record keeps a SHA-256 of the update's text and of the parameters that decide its changes. Any other update that reads is a 409. Lists of batches do not show it.

**Tests.** `an_update_that_reads_is_a_retry_only_of_the_same_request` in `cli/tests/sparql/as_sent.rs`.

**Cost.** 64 bytes more in such a record (see [the format](staged-blank-nodes-merge.md)). The retry of such an update is a 409 if 0.2 saved its first try.
