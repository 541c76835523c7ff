# Conversions between decimals and doubles were inexact

**Shown by** `rules-cast-of-double-off-by-one` and `query-cast-double-off-by-one`: `xsd:integer(2365e0)` was 2364, in rules and in queries.

**Cause.** oxsdatatypes multiplies or divides by 1e18 in floating point. The reference reasoner shares that code, so no comparison showed it.

**Fix.** `expression/cast` and `expression/decimal` convert in whole numbers, and a decimal becomes a float or a double through its digits.
As XPath says, `xsd:decimal(0.1e0)` is now the nearest decimal, 0.100000000000000006.

A closure of 0.2 may hold such wrong values, and a night could not even delete them, since it would compute others. So a stored header now ends with an
edition (`run/header`), and a run that is to extend a closure without it turns into a rebuild. Keys in the index of values may be off by a few
units of the last place, which is far within the margin of every range.

**Tests.** `numbers_agree_with_exact_arithmetic` checks 85,000 casts, comparisons, operations and roundings against Python's fractions, and that the
order and the index agree with them. `a_closure_of_release_0_2_is_not_extended`. By hand: three nodes of 0.2 derived 2364; upgraded, their next run was
a rebuild that gave 2365, and the one after it a night.

**Cost.** The first run after an upgrade is a rebuild. Until then the version of 0.2 is served as it is. A header has one more byte.
