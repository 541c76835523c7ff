# Rules searched years by their text

**Found by** an independent test of the rules.

**How it showed.** A rule that compares two `xsd:gYear`s or `xsd:gYearMonth`s missed facts (all 400 in the test), if the years were BCE, had five digits or had a zone. No release had it, since 0.4 does not compare years.

**Cause.** When [years got an order by time](years-sorted-as-text.md), `BuiltIn::range` still gave them their text as their key. So the indexes of joins and of `verify`, and the stored index of ranges, never offered such a pair to the test.

**Fix.** Their key is their start. Stored indexes need no migration, because the first version after an upgrade is rebuilt. The queries' index of values has no keys for years, and the extremes of a clique go by the comparison itself.

**Test.** `each_operator_agrees_with_its_filter` now has such years, and checks that the ranges admit each pair that passes.
