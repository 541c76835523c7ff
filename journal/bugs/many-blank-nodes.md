# A head with many blank nodes took hours to plan

**Shown by** `rules-many-blank-nodes-hang`. Once it ran, `verify` took the cube of its length.

**Cause.** All triples of the head shared one body, which gained a stored relation for each blank node. The prover joined each with all the others.

**Fix.** A triple's clause has only its own blank nodes (`engine/plan/upper/lowering`), and the prover reads only the nearest eleven others (`proof/upper/backward`).
A list of 150 members takes about a second, and the longest that is allowed about ten.

**Tests.** `a_head_may_have_many_blank_nodes` and `a_head_with_many_blank_nodes_is_audited`. Without the fix the first does not end in any useful time.
