# An erasure said "erased" beside an orphaned correction in a tag

**Found by** an independent test of 0.6.

**How it showed.** A corrected street had outlived its address, and only a tag still had it. `erase` did not list it.

**Cause.** Such corrections were looked for only in the latest version.

**Fix.** They are listed for each tag too, after its redaction. **That mends a part:** a tag that has outlived a purge has no batches any more, so the script now purges first, and [still shows](../../docs/known-issues.md#erasing).

**Test.** `a_correction_that_has_outlived_its_record_in_a_tag_is_listed_until_it_is_erased` in `cli/tests/runs/erase_since.rs`.
