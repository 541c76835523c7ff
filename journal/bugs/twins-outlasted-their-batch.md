# A draft's copy of a live batch outlasted it

**Found by** an independent check of the promises.

**How it showed.** After a purge, a draft with such a twin could not be published. A withdrawal succeeded, but left a twin that a purge had made final, or that was published at the same moment. And a draft went on showing a twin that its publication would drop.

**Cause.** Only a publication dropped idle twins, by a withdrawal that a purge forbids. Only the node listed the twins of a withdrawal, and it skipped the final ones.

**Fix.** A draft may always withdraw its own twin, and `run --draft` does so too. A final twin has the withdrawal refused. The catalog itself takes along the twins whose records are open.

**Test.** Those of `cli/tests/drafts/twins.rs`, and `a_withdrawal_takes_a_twin_that_its_node_did_not_know_of`.

**Cost.** None.
