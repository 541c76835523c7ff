# An erased person came back through a draft

**Found by** the review of 0.4.

**How it showed.**
- `restore-undoes-purge-in-draft`: a lost erasure was restored, but not in the draft that the cluster already had.
- `restore-lets-lost-draft-past-erasure`: a lost draft came back unasked, with a person who had been erased since.

**Cause.** Only live batches were taken from a lost purge, and only live ones were held against the purges since the fork.

**Fix.** A lost purge replaces the batches of drafts too, even one that the cluster has published since. If both sides have purged, only what both have left stays.
A patch that was purged since the fork, live or in a draft, makes the restore ask about every lost batch in either place.

**Tests.** In `drafts/restores.rs`: `a_lost_erasure_reaches_a_draft_again_even_if_that_has_been_published` and `a_lost_batch_of_a_draft_passes_an_erasure_only_on_request`.

**Cost.** More restores need a decision, since no record says whom a purged patch had named.
