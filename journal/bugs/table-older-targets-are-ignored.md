# Targets of the older vocabulary were ignored

**Found by** a review of 0.6. Triples for a private file went into the release.

**Cause.** Their namespace was not known, so they passed for annotations.

**Fix.** Every namespace of the older vocabulary's host counts as RML, so they are refused. See [the values of tables](../values-of-tables.md).

**Test.** `a_property_without_effect_is_refused`.
