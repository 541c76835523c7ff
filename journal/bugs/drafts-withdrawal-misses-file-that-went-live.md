# A withdrawal in a draft misses a file that went live

**Found by** the review of 0.4. **Shown by** `drafts-withdrawal-misses-file-that-went-live`: the draft published a file that both withdrawals had left out.

**Cause.** The id then meant only the live batch.

**Fix.** It takes the draft's twin along. See [a release and its imports](../releases-and-imports.md).

**Test.** `a_withdrawal_reaches_a_file_wherever_it_was_sent`.
