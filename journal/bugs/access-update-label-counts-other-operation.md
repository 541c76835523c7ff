# The label of an update's blank node still counted what was hidden

**Found by** an independent test of [the first fix](access-update-label-counts-hidden-nodes.md), and two more ways by reading the code.

**How it showed.** A study's reader saw a label that depended on:
- how many nodes another operation had made in a hidden graph, if both wrote `_:b`;
- how many solutions had filled only the hidden part of a template, as with a `UNION`;
- how many earlier operations had a `WHERE`, such as one for each patient.

**Cause.** A labelled node's series went by its label alone. A solution took numbers even for quads that it left out. And each label began with the number of its step.

**Fix.** A node gets its number when it first comes into a quad, from the series of that graph, which now runs through all steps. That is the numbering of files.
A labelled node of `INSERT DATA` needs no number. The index of the operation, which we first meant to add to the series, would have been the third leak again.

A node that a template puts into several graphs is still counted through all of them. And the order of the solutions is that of the ids, which all graphs share.

**Test.** `nor_do_labels_count_the_operations_or_the_solutions_of_other_graphs` in `cli/tests/drafts/blank_nodes.rs`.

**Cost.** None.
