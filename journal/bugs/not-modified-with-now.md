# A query with `NOW` got 304

**Shown by** `query-not-modified-with-now`. **Cause:** only the version was compared, and only `SERVICE` was an exception.

**Fix.** `Queries::may_vary` also looks for calls of `NOW`, `RAND`, `UUID`, `STRUUID` and `BNODE`, and for escapes, which could hide them.

**Test.** More cases beside the 304 in `cli/tests/sparql/endpoint`.
