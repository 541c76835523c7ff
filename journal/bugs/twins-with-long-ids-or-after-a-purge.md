# Two more ways in which a twin misled its draft

**Found by** an independent test of the core. A *twin* is a draft's copy of a batch that has gone live too. The tests are in `cli/tests/drafts/twins.rs`.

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

**Cost.** A record does not say why it lost its triples. So the draft is refused too if an erasure took them. `--force` publishes it.
