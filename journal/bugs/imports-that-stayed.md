# Imports stayed that nothing imported

**Found by** an independent test of imports, and the review of 0.4.

**How it showed.** An import that another import had dropped was never emptied while the release's own file stayed the same. Withdrawing a release left the new import of its changed import. Withdrawing a release of 0.4 left all its imports.

**Cause.** A release's record, which also lists its indirect imports of that day, stood for its `owl:imports`. The edition that was being withdrawn still counted as an importer. The records of 0.4 do not name an import's release.

**Fix.** A release that imports anything is read. An edition that goes back counts no more. An import of 0.4 goes with a release of the same sender that lists it, if no run came between them, or only one within an hour that another batch explains. A second test found three more of the kind: another ontology's old record kept a nested import, or an edition that it no longer used, and an import did not go back past an emptying by the withdrawn release.

**Test.** `what_another_ontology_once_imported_…`, `an_import_goes_back_although_the_withdrawn_release_…`, `the_import_of_an_import_goes_with_the_edition_that_has_it` and `withdrawing_a_release_takes_its_imports_along_although_their_records_do_not_name_it`.

**Cost.** Emptying an import reads the latest release of each graph that has imports.
