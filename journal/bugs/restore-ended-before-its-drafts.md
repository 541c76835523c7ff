# A restore ended before its drafts were back

**Found by** the review of 0.4.

**How it showed.**
- `restore-interrupted-serves-without-drafts`: the cluster served, and half of a night was published.
- `restore-from-archive-cannot-be-repeated`: the archive got a newer backup without the draft's lost changes, and the same command got 409.
- `archive-deletes-drafts-being-restored`: after a lost purge the archive deleted the chunks that the command had yet to send.

**Cause.** The command sent drafts after the version, and the catalog did not know that any were to come. The shapes too came in a command of their own.

**Fix.** The first command has the drafts and the shapes, and no run starts until the drafts' batches have come: see [links](../links.md). The archive already waits for a restore.
A repeated command also succeeds if the last backup is one that the restored cluster has written since.

**Tests.** In `drafts/restores.rs`: `a_restore_publishes_nothing_until_its_drafts_are_back`.

**Cost.** The cluster serves only once the drafts have been sent. They count against the memory for a history. `PUT /admin/restore/drafts/{name}` has gone.
