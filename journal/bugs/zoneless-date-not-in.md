# The guide was wrong about `IN` on dates without a time zone

**Shown by** `query-zoneless-date-not-in`. SPARQL defines `IN` and `NOT IN` by `=` and `!=`, so they are errors where those are. The code did that, and `docs/queries.md` said otherwise.

**Fix.** The guide now says what happens to dates and to `xsd:dateTime`s. No code has changed.
