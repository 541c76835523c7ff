# A misplaced property was ignored

**Found by** a review of 0.6. A graph on a triples map sent private triples to the default graph.

**Cause.** Nothing checked that a known property had been used.

**Fix.** Reading a property marks it, and an unmarked one refuses the mapping. See [the values of tables](../values-of-tables.md).

**Test.** `a_property_without_effect_is_refused`.
