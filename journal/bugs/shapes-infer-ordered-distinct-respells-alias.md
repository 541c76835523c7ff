# An ordered DISTINCT respelt an alias

**Found by** an independent test of the fixes. It came from [a fix](shapes-infer-splits-group-by-spelling.md), and a violation was missed.

**Cause.** Such a subquery dropped its spellings to keep its order.

**Fix.** It is grouped beneath the order.

**Test.** A case among those of aliases in `shacl/tests/suite/examples.rs`.
