# A symmetric and transitive property was closed in memory

**How it showed.** `engine-memory-symmetric-transitive`: 8 million pairs took 2.3 GiB at `--memory 1GiB`.

**Cause.** `equality/equivalence` held all new links, their forest, the roots and the objects of all components at once.

**Fix.** Each of those lists is now a `Pile`, which waits in a file as messages do. If the links are more than `Budget::links` allows, `operators/components/roots` takes them in
portions, and stores each vertex's parent in a sorted run. The objects are then worked on in buckets that keep each component together. One component's members
are still held at once. It has as many pairs as their square. Its literals [were mended later](literals-of-a-component.md).

**Tests.** `memory::a_symmetric_and_transitive_property_is_closed_in_portions`. `budgets::processes_with_different_budgets_agree` holds the portions against the reference.
The other random suites hardly reach them, since the least budget has no room for the tables that recognise an equivalence.

**Cost.** Links that do not fit take a few more exchanges for each portion. Those that fit take none.
