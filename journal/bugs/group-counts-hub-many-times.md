# A group counted the triples of a hub once for each partition

**How it showed.** `upper-group-counts-frequent-value-many-times`: a first run counted 180,000 members for 60,000.

**Cause.** A seek goes to every partition. For values that the index of literals does not list, such as strings, each offered all the objects that it has. A hub's triples
lie in all partitions, so all offered it, and each look-up that followed found all its triples. Other rules drop such duplicates, but a group counts them.

**Fix.** A partition offers only the terms that it owns, and among them every hub, even if it has none of that hub's triples (`engine/operators/join/seek`).
A range index can also list a hub in several partitions, but the upper layer uses none.

**Test.** `upper::a_group_counts_each_member_once_among_hubs` in `conformance/tests/graphs` draws groups that join by value, on data with few values. It fails without the fix.
The older random programs never compared with `=`, nor with two bounds, so they had no seek. `upper::thousands_more` runs more.

**Cost.** None. Counts and sums that 0.2 got wrong stay so until `tessera run --rebuild`.
