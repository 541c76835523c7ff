# After the upgrade, a file that was packed anew undid an erasure

**Found by** an independent test of the upgrade.

**How it showed.** The first `ingest` of an unchanged but newly gzipped file brought back an erased person.

**Cause.** Release 0.4 hashed the time in gzip's header into the id, so the file was not recognised.

**Fix.** If the last batch of that graph or name may be from 0.4, and has been edited, the cluster compares the file with it. For older ones, see [the next fix](upgrade-earlier-repacked-file-undoes-erasure.md).

**Test.** `a_file_whose_id_has_the_time_of_its_gzip_header_is_known_when_it_is_packed_anew`.

**Cost.** Such a file is uploaded once or twice more. The record of an added file does not show its release, so that goes for every changed `.gz` that is added after an edit.
