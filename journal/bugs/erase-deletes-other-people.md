# Erasing a doctor erased her patient

**Found by** the review of 0.4. **Shown by** `erase-deletes-other-people`: the patient and a cohort were blank nodes, and went for good.

**Cause.** Every blank node that hung from the term was followed.

**Fix.** Only plain nodes go, and any other stops the command. See [whose blank node it is](../whose-blank-node.md).

**Test.** `a_blank_node_that_may_be_somebody_else_is_the_operators_choice`.

**Cost.** A script that erases people with typed blank nodes must say `--unclear`.
