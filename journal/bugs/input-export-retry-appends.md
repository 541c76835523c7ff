# An export to `/dev/stdout` had its start twice

**How it showed.** `input-export-retry-appends`: a node died, and the second try was added to the first.

**Cause.** `export` and `Output` each decided by themselves whether a path is a file that is replaced.

**Fix.** `output::can_be_taken_back` decides for both. It follows links, so `/proc/self/fd/1` and a link to `/dev/stdout` no longer replace a file that the shell appends to.

**Test.** `an_export_that_breaks_off_is_begun_again_only_if_its_start_can_be_taken_back` in `cli/tests/client.rs`; `odd_options_neither_exhaust_memory_nor_replace_a_log`.

**Cost.** Such an export gets one try, like a pipe.
