# A mapping lost its confidence and justification

**Shown by** `input-sssom-drops-confidence`: a match with a confidence of 0.23 could not be told from a curated one.

**Cause.** Only the mapping's own triple was kept, to save space.

**Fix.** Every other column annotates the axiom, with the properties and datatypes of SSSOM's schema 1.0. So do the values that the metadata gives for all rows, since writers move a column there when it is constant.
A denied mapping bears its annotations itself. An `owl:Axiom` for it would have matched every query for mappings.

A value that does not fit its column, such as `0,9` or a name with an undeclared prefix, stays a string. To refuse it would have refused tables that 0.5 read.
The metadata is still not given to a YAML parser, for the same reason: a spreadsheet leaves it malformed.

**Tests.** `owl/tests/syntaxes/mappings.rs`.

**Cost.** Four triples for each row, and one for each value.

**A script whose scene this ends.** `input-sssom-open-quote-drops-rows` expects 1,000 triples of 1,000 rows that have a label, and so gives no verdict now. It passes when it counts only the mappings.
