# An import changed patients' graphs

**Found by** an independent test of 0.6, with `input-import-that-is-a-patch-changes-patients`. A vendor's catalog named an RDF Patch as an import, and `ingest --graph` applied it to a patient's consent in another graph.

**Cause.** Imports were followed to files of any format, and only the files that were named were looked at for patches.

**Fix.** The search for imports, which reads each of them to its end anyway, refuses a patch and a file with rows in a named graph. It goes by the rows and not by the format, as JSON-LD may or may not name graphs. A file that the user names is still taken.

**Test.** `an_import_that_could_change_other_graphs_is_refused`.
