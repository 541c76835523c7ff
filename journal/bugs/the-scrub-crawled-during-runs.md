# The scrub read one file a second while runs followed one another

**Found** by the review of 0.4. Damage went unnoticed for 200 s.

**Cause.** During a run it waited a second before each file, however small.

**Fix.** A file counts as one seek and its size, so it reads about 50 small files a second. The limit in bytes is the same, 3 MB/s.

**Test.** `the_scrub_gets_through_many_small_files_during_a_run`, in `cli/tests/storage/remnants.rs`.

**Cost.** Up to 50 small reads a second during a run, while a pass lasts. That was not measured.
