# Unnamed writers of a dataset shared their batches

**Found by** the review of 0.4. Of two such tokens with the same rights, each could read and withdraw the other's batches.

**Cause.** A renewed token must keep its batch ids, or its retries become second batches. A renewal and a second person's token came from the very same command, and `tessera token` guessed that it was a renewal.

**Fix.** The guess is gone: a token that writes to a dataset needs a `--name`.

**Test.** `a_writer_of_a_dataset_gets_no_token_without_a_name`. It replaces a test of the names that were made up for such tokens.

**Cost.** A script that makes such a token must now name it. The made-up name, which `tessera batches` shows, keeps the old batches. Tokens that 0.4 has made go on sharing theirs until they expire or are revoked.
