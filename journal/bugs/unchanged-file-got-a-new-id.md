# An unchanged file got a new id, and undid edits

**Found by** an independent test of the nightly job.

**How it showed.** A source packed the same text with gzip each night. Another had the date in its name, and one night an import was not found. Both replaced their graphs, over edits and erasures.

**Cause.** The id hashed gzip's header, which has the time. The recorded lists of imports were tried only for files of the same name.

**Fix.** The header's time and name count as zeros. One comparison tries both forms of the file and all recorded imports, on the files of that name and on the graph's latest. To hash the unpacked text would take one core as long as the upload, so a file that is packed at another level still counts as changed.

**Test.** `the_name_and_the_time_that_gzip_notes_are_no_change` and `a_dated_name_is_no_change_although_an_import_is_not_found`.

**Cost.** The first 16 MiB of a gzip file are hashed twice.
