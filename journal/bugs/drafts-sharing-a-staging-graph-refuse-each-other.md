# Two jobs with one staging graph refused each other

**Found by** an independent test of [the lending of labels](drafts-replacement-renames-blank-nodes.md).

**How it showed.** Each job loaded an ontology into the staging graph in its own draft, and moved it to its own graph. The second publication got 409.

**Cause.** The second file was taken for the next release of the first, and borrowed the node of an axiom that both had. The refusal then rightly kept that node out of two graphs.

**Fix.** Nothing is lent in a graph that an update on record has copied from. Before the first such update, nothing tells a staging graph from any other.
So a `MOVE` from a graph that another draft replaces gives the target new nodes, where it cannot keep the target's own. The draft notes that choice, so the update has the same rows when it is tried again.

To lend nothing at all would be simpler, but brings the earlier bug back.

**Test.** `jobs_that_share_a_staging_graph_are_all_published_with_nodes_of_their_own` in `cli/tests/drafts/blank_nodes.rs`.

**Cost.** To rename a graph whose next release waits in a draft changes its blank nodes. That draft used to be refused.

## Both sides of that guess
Tests of that fix found it wrong in both directions. Two jobs that were the first to `COPY` or `ADD` from a staging graph still refused each other (`drafts-first-copies-from-one-graph-refuse-each-other`).
And one backup of a graph ended the lending there until its record was sealed (`drafts-backup-copy-ends-sharing-of-blank-nodes`).

**Fix.** Lending now needs a sign in its favour: a live file in that graph, and no copy from there since. Sealed records count too. So a new staging graph lends nothing, and a backup matters only until the next release.

**Tests.** Two more nights in the test above, and a backup in `a_release_in_a_draft_shares_its_new_nodes_with_one_that_is_published_first`. That test and the one of a discarded draft now begin with a live release.

**Cost.** A replacement reads the records of all batches if another draft replaces its graph too. Two overlapping releases share no node if their graph is new, or has been filled only by quads or updates.
A file that is dropped from a staging graph without a copy passes for a release, so of the next two overlapping jobs the second gets 409, once (`drafts-jobs-refuse-each-other-after-dropped-staging`).

**What no rule for lending can mend.** Take a file that is loaded and copied, then one that is loaded in a draft, and then a third. If the third is copied next, it must not have borrowed. If the draft is published next, it should have.
Up to the third file the two histories are the same, and its labels are final once it is saved. We choose the larger diff over the refusal. The same holds, the other way round, when a graph of releases is first used for staging by two jobs at once: the second gets 409, once.
Only labelling a draft anew at its publication would do better, and [that was not built](../keeping-blank-nodes.md#a-release-that-waits-in-a-draft).
