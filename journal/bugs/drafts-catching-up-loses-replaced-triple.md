# A published graph lacked a triple of the file that had replaced it

**Found by** the review of 0.4.

**How it showed.** `drafts-catching-up-loses-replaced-triple`: a live `DELETE DATA` came before a large draft's replacement, and yet took a triple out of it. A rebuild brought the triple back.

**Cause.** A closure stores only how a replacement differs from what came before, so it is loaded again if an earlier batch reaches its graph. For a deletion from every graph, `depends_on` went by the graphs that held the triple when the deletion was saved. After a withdrawal it reaches others.

**Fix.** Every such deletion overlaps. `Batch::misses` trusts the same list for datasets, but soundly: a withdrawal that reaches the dataset loads all later patches again.

**Test.** `a_live_deletion_from_every_graph_comes_before_a_drafts_replacement` in `cli/tests/drafts/catching_up.rs`.

**Cost.** On a cluster with datasets, such a deletion now has a large draft load its replacements again. Without datasets it always did.
