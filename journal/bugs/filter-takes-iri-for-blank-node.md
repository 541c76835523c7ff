# A filter took `<urn:tessera:blank:…>` for a blank node

**Shown by** `query-filter-takes-iri-for-blank-node`. **Cause:** a plan that starts from a filter's terms made its table as `VALUES` does, which translates those IRIs.

**Fix.** Only `VALUES` translates them.

**Test.** `only_in_values_does_an_iri_stand_for_a_blank_node`.
