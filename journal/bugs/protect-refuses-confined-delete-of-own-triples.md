# A confined writer's DELETE was refused for a graph that it did not reach

**Found by** the review of 0.4. **Shown by** `protect-refuses-confined-delete-of-own-triples`: it got 403.

**Cause.** A triple that no graph holds was filed under the token's first pattern, even a protected one.

**Fix.** Protected graphs are passed over for that.

**Test.** `a_confined_writer_deletes_beside_a_protected_graph_and_lists_tags`.
