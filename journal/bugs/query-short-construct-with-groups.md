# `CONSTRUCT WHERE` took no groups

**Found by** an independent test of the fixes to queries, as a lead.

**How it showed.** `CONSTRUCT WHERE {…} GROUP BY ?s` got 400. Rule 10 of SPARQL 1.1's grammar ends both forms of `CONSTRUCT` in a `SolutionModifier`, which includes `GROUP BY` and `HAVING`.

**Cause.** The parser takes groups only in a `SELECT`, so we wrap the pattern in a subquery. The short form cannot hold one.

**Fix.** If the short form does not parse, the long one is tried. Its template must be plain triples too, so nothing else gets through. Errors still point into the text that was sent.

**Test.** `standard::every_form_of_query_may_have_aggregates`. **Cost.** A faulty `CONSTRUCT WHERE` is parsed twice.
