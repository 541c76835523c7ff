# A twin outlasts its batch's withdrawal

**Found by** the review of 0.4. **Shown by** `drafts-twin-of-batch-outlasts-withdrawal`: a file that went to two drafts stayed after its id was withdrawn.

**Cause.** The second copy had an id that no client was given.

**Fix.** A withdrawal takes the twins along, and a publication withdraws the twin of a withdrawn batch. A withdrawal now reads the records after its batch. See [a release and its imports](../releases-and-imports.md).

**Test.** `a_withdrawal_reaches_a_file_wherever_it_was_sent`.
