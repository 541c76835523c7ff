# A purge renamed cliques of blank nodes, and its patch was empty

Found by the review of 0.4: `changes-across-purge-miss-renamed-blank-nodes`. A follower of the canonical form kept the old names, so later deletions missed its copy.

**Cause.** A purge's step rests on a rebuild having the same lines. But a clique without an IRI was named after its representative, which depends on the order of merges.

**Options.** Comparing the two closures would keep the one that the purge must erase. Answering 410 would cut off every follower of such data at each purge.
Instead the assumption was made true: the canonical member is the least IRI, or else the least blank node. The upper layer already named cliques so, and the prover's own search for the least member is gone.

**A bug that the fix caused.** I first let the stored versions of 0.4 take the new names too, and meant to tell followers to export again. An independent test of the fixes showed what that does to one who misses the note
(`upgrade-renames-blank-cliques-unannounced`): a published version changes under its `ETag`, and withdrawn data stays in the copy. So a closure now records how it names such cliques, and the rebuild after the upgrade
renames them in an ordinary patch. Test: `its_cliques_of_blank_nodes_keep_their_names_until_a_patch_renames_them`.

**Test.** `the_canonical_form_does_not_depend_on_the_way_to_a_closure`. The random patches then showed that the count of removed lines had the old rule built in as well.
