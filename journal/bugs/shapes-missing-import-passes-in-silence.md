# Shapes with a missing import were accepted

**Found by** the review of 0.4.

**How it showed.** `shapes-missing-import-passes-in-silence`: a stub `<iri> a owl:Ontology` was enough, and bad data conformed.

**Cause.** Any triple about the IRI counted as the ontology. In one merged graph, a stub cannot be told from the real thing.

**Fix.** The command knows which file is which ontology, and says so with `<iri> a <urn:tessera:Included>`. Any other import is refused, unless it only passes on prefixes. Standing shapes are not checked again, so those of 0.4 go on working.

**Test.** `shapes_have_all_that_they_import_or_are_refused` in `cli/tests/sparql/validation.rs`.

**Cost.** A client that sends an ontology with its imports in one body must add that triple, or drop the `owl:imports`.
