# The first replacement loses an import that is not found

**Found by** the review of 0.4, as a lead without a script.

**Cause.** Without `--replace`, imports are added to the ontology's own graph. The first replacement moves each to a graph of its own, and so lost one whose file was missing.

**Fix.** It is refused without `--force`, if an import is missing and several files were added to the graph. The records do not say which of those was the import.

**Test.** `an_import_that_is_not_found_costs_no_triples`.
