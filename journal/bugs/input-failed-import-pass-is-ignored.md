# A failed search for imports meant that there were none

**How it showed.** `input-failed-import-pass-is-ignored`: with the parser killed, `ingest --replace` emptied the graphs of all imports and exited 0.

**Cause.** `Header::of` dropped every error. A catalog that could not be read likewise counted as absent.

**Fix.** Both errors end the command, before anything is saved.

**Test.** `a_file_that_cannot_be_read_is_not_taken_to_import_nothing` in `owl/tests/syntaxes/imports.rs`.

**Cost.** None.
