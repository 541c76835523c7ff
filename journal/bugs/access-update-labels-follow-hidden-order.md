# Hidden graphs decided the order of an update's labels

**Found by** reading the code, after [the second fix](access-update-label-counts-other-operation.md) of these labels.

**Cause.** Nodes were numbered as their solutions came. That order follows the ids of terms and the plan, which all graphs decide.

| option | |
|---|---|
| A hash of the node's triples as its label | It needs no memory. But the label would outlast an erasure, and confirm a guess at the erased term. |
| `ORDER BY` the template's variables | One order serves all graphs, so a hidden diagnosis would sort a study's visits. |
| Random labels for all | Nothing leaks, but two clusters that differ only in hidden graphs could no longer be compared, and that is how confinement is tested. |
| **Sort each graph's nodes by the triples that they get there** | Chosen, and the only one built. |

A node that the template puts into several graphs gets a random label, since no number can depend on each of them alone. That also ends the count that such a label gave away.

**Test.** `nor_do_labels_follow_the_order_of_the_solutions`.

**Cost.** The solutions of an update that makes nodes wait in memory. Beyond a quarter of the update's memory all its labels are random, so no update fails for this. A reader can tell that much of its size.
