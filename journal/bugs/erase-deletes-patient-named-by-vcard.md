# A patient without a class was still erased with the doctor

**Found by** an independent test of the fixes to guards and erasure. **Shown by** `erase-deletes-patient-named-by-vcard`: he had a `vcard:fn`, or only a number.

**Cause.** Any node of bare literals counted as plain, unless a property ended in `name` or `label`.

**Fix.** A node with several values is unclear, unless its link says what it is. See [whose blank node it is](../whose-blank-node.md).

**Test.** `a_blank_node_that_may_be_somebody_else_is_the_operators_choice`.
