# `verify` failed a node that a rule made for equal blank nodes

**Shown by** `rules-verify-blank-clique`.

**Cause.** The engine and the reference make its label from the least member of a clique without an IRI. The prover took the member that the canonical form shows.

**Fix.** The prover takes the least too (`proof/terms`, `least_texts`). No label and no canonical form changes.

**Test.** `a_node_that_is_made_for_equal_blank_nodes_has_a_proof`.

**Cost.** One more look-up for the blank nodes in the solutions of such a rule.
