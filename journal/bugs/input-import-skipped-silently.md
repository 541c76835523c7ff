# An import was taken for the importing file itself

**How it showed.** `input-import-skipped-silently`: an import that the file also typed as `owl:Ontology` was neither followed nor reported, and `--replace` emptied its graph.

**Cause.** Every ontology and version IRI in a file counted as a name of that file.

**Fix.** As in OWL's mapping, an ontology that another refers to (`owl:imports`, `owl:priorVersion` and the like) is not the file's own, and neither is its version IRI.

**Test.** `an_ontology_that_a_file_only_refers_to_is_still_imported` in `owl/tests/syntaxes/imports.rs`.

**Cost.** A merged file that still imports its parts has them reported as not found.
