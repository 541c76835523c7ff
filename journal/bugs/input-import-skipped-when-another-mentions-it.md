# An import is skipped if another mentions it

**Found by** the review of 0.4. **Shown by** `input-import-skipped-when-another-mentions-it`: its file was never read, and nothing was said.

**Cause.** Each subject of the type `owl:Ontology` was taken for a name of the file.

**Fix.** In an import, only one with an `owl:versionIRI` or `owl:imports` is.

**Test.** `an_import_is_followed_although_another_calls_it_an_ontology`.
