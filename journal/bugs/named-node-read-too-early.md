# A rule read a higher stratum through a blank node that had been given a name

**How it showed.** `upper-named-blank-node-read-too-early`: nights concluded what a rebuild did not, and kept it after its premise had gone.

**Cause.** Strata take a head's blank node to differ from every other term. The data can equate it with a constant that a lower rule names, or with a second such node.
A night then let that rule read last night's facts of the higher stratum. Only two equal constants were noticed.

**Fix.** If some rule could read too early by that, a run looks whether any node that a rule makes is an alias. While one is, the layer starts from nothing in each run, as it does for
two equal constants, and once more when that ends (`engine/maintain/upper`). That also mends what 0.2 stored, as long as the name is still there.

**Test.** `upper::no_rule_reads_a_higher_stratum_through_a_node_that_was_named` in `conformance/tests/graphs`. It fails without the fix.

**Found in review.** `verify` failed such a version though it was right, and `explain` found no proof: both kept to the strata only where two constants were equal. They now learn from the
header that a node is named. `a_named_node_shows_no_higher_stratum_to_a_proof` in `cli/tests/proofs.rs` fails without that.

**Cost.** Only under such rules: each run reads the labels of the blank aliases, and recomputes the layer while one was made by a rule. The report does not name that node.
The header marks this state in its list of aliases, so its format is the same.
