# More ways in which a twin misled its draft

**Found by** an independent test of the core. A *twin* is a draft's copy of a batch that has gone live too. The tests are in `cli/tests/drafts/twins.rs`.

## A correction of a blank node was lost
**How it showed.** A release was put into a draft, and a patch corrected one of its blank nodes there. The same file went live. The publication kept the wrong value, and hung the right one on a node that nothing else named.

**Cause.** The twin was left out because the live batch had its content. But a replacement gets its labels when it is saved, and the live one borrows those of the draft only in part.

**Fix.** A twin takes effect if a later patch or update of the draft names a blank node that it has and the live batch lacks. The chunks tell that.

**Test.** `it_takes_effect_if_the_draft_has_corrected_a_blank_node_that_the_live_one_lacks`.

**Cost.** Both copies are read, if the later changes have any blank node. Like any release in a draft, such a twin replaces the live edits of its graph.

## A purge spared an idle twin
**How it showed.** A triple that was deleted live and purged stayed in the twin. The draft showed it, and after the publication, which left it out, the twin's content still had it.

**Cause.** Before a purge only the twins of withdrawn batches were withdrawn.

**Fix.** All idle ones are, if the catalog would accept the purge.

**Test.** `a_purge_erases_from_it_what_has_been_deleted_live`.

**Cost.** Such a draft gets a new base a little sooner. If the live batch has yet to be published, reads of the draft lack it until the purge has ended.

## A withdrawal passed over a twin
**How it showed.** A batch was in two drafts. One withdrew it and was published. `withdraw` then succeeded, but the other draft still published it.

**Cause.** To take a batch out of one draft rightly says nothing about another, and the later withdrawal found it withdrawn already.

**Fix.** A withdrawal that is asked for takes the twins in any case.

**Test.** `a_withdrawal_takes_it_even_if_another_draft_has_left_the_batch_out`.

## A twin with a long id outlived its withdrawal
**How it showed.** A batch with an id of 201 to 255 bytes was tried in a draft, went live, and was withdrawn. Publishing the draft brought it back.

**Cause.** A twin's id kept only 200 bytes of the first id, and the live batch was looked up under those.

**Fix.** It keeps the whole id, and a restore measures an id without what a twin adds to it. A twin that release 0.4 has named is still known when its live batch is given, but not the other way round.

**Test.** `the_longest_id_has_twins_like_any_other`.

## A twin was withdrawn after a purge had carried it out
**How it showed.** A draft had a curator's batch and then a release. After a purge the release went live too, and was withdrawn. The draft was published with the curator's batch, but without its triple.

**Cause.** The purge had erased what the release removes within the draft. A twin may be withdrawn even then, as an idle one must be.

**Fix.** The publication is refused if it leaves out a purged twin that removes triples, while an earlier batch that it may reach stays and has lost some.
To refuse the live withdrawal would let any forgotten draft keep a bad release in force.

**Test.** `a_withdrawal_after_that_purge_stops_the_draft_if_it_has_lost_triples`.

**Cost.** A record does not say why it lost its triples, so the draft is refused too if something else took them. `--force` publishes it.
A test of this fix found a sound draft refused, whose twin had been withdrawn before the purge, and which had corrected itself.
The ids of jobs now tell whether a purge came between the twin and its withdrawal (`its_withdrawal_before_a_purge_stops_no_draft_that_has_corrected_itself`).
To go by the twin's chunks alone would have missed the loss after a second purge. It still may, if the draft was then restored into a new cluster.

## After a purge a twin was applied for no reason (partly mended)
**How it showed.** A draft replaced two graphs. After a purge the second release went live too, and one of its triples was deleted. The publication brought that back.

**Cause.** A purge erases which graphs a batch reaches, since their names may be personal. Any earlier change then seemed to clash with the twin.

**Fix.** A replacement's graph stays on record, and now counts.

**Test.** `after_a_purge_a_release_is_still_not_applied_again_for_that_of_another_graph`.

**Still open** if the twin or the earlier change is an addition or a patch (`drafts-purged-twin-undoes-deletion`). Their graphs could be read from their chunks. That was found too late to be tried.
