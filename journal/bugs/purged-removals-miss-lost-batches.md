# An erased triple came back with a lost batch

**How it showed.** `storage-purged-patch-misses-lost-batch`: a lost batch added a triple, the cluster deleted it and purged, and after the restore it was there.
So it was with a purged replacement and lost quads, and when a salvage from both sides was restored into a new cluster. And a lost replacement that had to
follow a purged one of another graph cleared what the cluster had added since.

**Cause.** A purge erases what a patch or replacement removed. That is its purpose, so the removal cannot be applied to the lost batch.

**Fix.** The restore is refused, and names both batches (`catalog/fork`). With `--accept-data-loss` the lost batches come back withdrawn. No record says which
graphs a batch touches, unless it is a replacement, so that concerns all but the replacements of other graphs. Lest a harmless batch be lost for that,
`--keep-lost-batches` takes them as they are. Whatever comes back goes to the fork, also before purged batches.
A removal counts as later if its number or its time says so.
A new cluster likewise refuses a backup that has two batches under one sequence number, and a purged removal from there on.

The script expected the restore to succeed unasked, which no right answer allows. With `--accept-data-loss` it passes.

**Tests.** `forks::a_lost_batch_does_not_bring_back_what_the_cluster_has_since_deleted_and_purged`, and the first three in `catalog/tests/lost.rs`.
The tests in `forks.rs` in which both sides purge now require the refusal, and then all that they did before, with `--keep-lost-batches`.

**Cost.** Such a restore needs a decision. The request and the log's command have a new field.
