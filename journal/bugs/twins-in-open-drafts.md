# Twins that were judged too late, or twice

**Found by** independent tests of the core, and of the operator's tools. A *twin* is a draft's copy of a batch that has gone live too. The tests are in `cli/tests/drafts/twins.rs`.

## A purge carried out a withdrawn batch
**How it showed.** A release was tried in a draft, went live, and was withdrawn. After a purge the draft still showed it, and a curator's earlier batch in that draft had lost its triples for good.

**Cause.** The twin was withdrawn only when its draft was run or published. The purge took it for a change that was to take effect.

**Fix.** The command that withdraws a batch, live or by a publication, withdraws its twins in all drafts. A purge first does so for any that are left, as from 0.4 or a restore.

**Test.** `a_withdrawal_takes_it_out_of_the_draft_before_a_purge_can_carry_it_out`.

**Cost.** A withdrawal, a publication and a purge each go through the ids in all drafts.

## A draft was published without its correction
**How it showed.** A draft had a release and its correction. Both went live too, the correction first. The version lacked the correction, which the draft had shown.

**Cause.** Once the release's twin was withdrawn, the next try saw nothing before the correction, and withdrew that too.

**Fix.** An earlier twin counts at its place in the live order. One pass judges all twins, and a second changes nothing. To count every earlier twin would have applied whole nights again, over later edits.

**Test.** `a_draft_keeps_its_order_in_whichever_its_batches_have_gone_live`.

## A restore took a twin for a conflict
**How it showed.** A rollback lost a publication that had withdrawn a purged twin. The restore said that one side had withdrawn what the other had purged.

**Cause.** No other batch can be withdrawn after a purge, so the two were taken to be on different sides.

**Fix.** For a twin, only a purge since the fork counts.

**Test.** `a_lost_publication_that_has_left_out_a_purged_twin_comes_back`.
