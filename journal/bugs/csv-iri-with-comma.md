# An IRI with a comma shifted the columns of CSV

**Shown by** `query-csv-iri-with-comma`. **Cause:** sparesults quotes only literals.

**Fix.** For CSV, `query/sparql/results` hands it an IRI as a string, which that format writes alike.

**Test.** `csv_quotes_an_iri_with_a_comma`.
