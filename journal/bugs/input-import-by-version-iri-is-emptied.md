# An import that is named by its version is emptied

**Found by** the review of 0.4. **Shown by** `input-import-by-version-iri-is-emptied`: the other ontology lost its superclasses.

**Cause.** Only the graph's name was compared.

**Fix.** Its `owl:versionIRI` counts too. See [a release and its imports](../releases-and-imports.md).

**Test.** `an_import_stays_however_it_is_needed`.
