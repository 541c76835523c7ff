# Error pages emptied a graph

**How it showed.** `input-error-page-empties-graph`: `ingest --replace` took three kinds of failed download for a release with no triples.

**Cause.** Any key that began with `@`, at any depth, made JSON count as JSON-LD. Any line that began with `[` was a stanza of OBO. `--skip-bad-lines` would skip every line.

**Fix.** JSON needs a real keyword or an IRI as a key at its top, and is refused if all its keys are left out. Only OBO's three headings count. A replacement with bad lines and no good triple is broken off.

**Test.** Rows of `what_a_failed_download_leaves_is_refused_in_every_format` in `owl/tests/syntaxes`, and `a_file_of_bad_lines_replaces_nothing` in `cli/tests/storage/ingest.rs`.

**Cost.** Valid JSON-LD that has only undefined keys, and so says nothing, is refused.
