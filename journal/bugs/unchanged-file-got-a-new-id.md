# An unchanged file got a new id, and undid edits

**Found by** an independent test of the nightly job.

**How it showed.** A source packed the same text with gzip each night. Another had the date in its name, and one night an import was not found. Both replaced their graphs, over edits and erasures.

**Cause.** The id hashed gzip's header, which has the time. The recorded lists of imports were tried only for files of the same name.

**Fix.** The header is left out. Zeros in its place were tried first, and still hashed the length of the name. One comparison tries both forms of the file and all recorded imports, on the files of that name and on the graph's releases. To hash the unpacked text would take one core as long as the upload, so a file that is packed at another level still counts as changed.

**Test.** `the_name_and_the_time_that_gzip_notes_are_no_change` and `a_dated_name_is_no_change_although_an_import_is_not_found`.

**Cost.** A gzip file is hashed twice.
