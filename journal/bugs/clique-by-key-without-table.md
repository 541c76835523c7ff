# A clique from a key cost its square if the schema was joined as data

**Shown by** `engine-clique-quadratic-in-large-ontology`: with 17,000 restrictions, 50,000 values of a property with a cardinality of one were equated in pairs.

**Cause.** A rule whose schema is too large for a table, or whose broadcast table is dropped, lost its shape.

**Fix.** `Template::without_schema` keeps a shared key. The schema atoms become part of the key, and are joined before the second term is looked up.

**Tests.** `terms_that_share_a_key_or_a_single_valued_property_are_not_compared_in_pairs` in `engine/tests/costs` now also runs with a large schema and with little memory.
`Case::random_cliques` checks the closures.

**Cost.** None.
