# A confined token could not list tags

**Found by** the review of 0.4. **Shown by** `access-confined-token-cannot-list-tags`: `tessera tag` got 403.

**Cause.** `/lost-tags` was not among the open routes.

**Fix.** It is open to those who may read `/tags`.

**Test.** `a_confined_writer_deletes_beside_a_protected_graph_and_lists_tags`.
