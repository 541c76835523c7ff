# A component without a validator was refused

**Found by** the review of 0.4.

**How it showed.** `shapes-component-without-validator-refused`: `validate` checked nothing.

**Cause.** The standard has such a constraint ignored.

**Fix.** So it is, unless the component has an unknown `sh:` property, which may be a misspelt validator.

**Test.** `each_constraint_counts_as_its_author_meant_it` in `shacl/tests/suite/examples.rs`.
