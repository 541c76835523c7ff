# A deletion in a giant clique all but never ended

**Shown by** `engine-deletion-in-giant-clique-never-ends`: with a property in a clique of 100,000, deleting one triple sent 10 billion pairs.

**Cause.** To find the asserted triples behind a retired one, every alias of its predicate was tried with every alias of its subject, and no allowance paid for that.

**Fix.** Only aliases that some triple has as its predicate are tried, which makes the usual case linear. The spellings are charged to the allowance, so the rest gives way to a rebuild.

**Test.** `a_deletion_does_not_try_every_spelling_of_a_triple_in_a_large_clique` has both cases.

**Cost.** One more exchange in a deletion whose predicates have aliases.
