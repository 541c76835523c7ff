# The severity of a `sh:sparql` was ignored

**Found by** the review of 0.4.

**How it showed.** `shapes-severity-of-sparql-constraint-ignored`: a warning blocked a draft.

**Cause.** Only shapes were checked for properties that nothing reads.

**Fix.** The severity is obeyed. Other unknown properties of constraints, validators and declarations are refused.

**Test.** `each_constraint_counts_as_its_author_meant_it` in `shacl/tests/suite/examples.rs`.
