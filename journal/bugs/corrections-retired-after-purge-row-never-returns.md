# The row of a retired, purged correction never came back

**Found by** an independent test of 244adcba, which had caused it.

**How it showed.** After a purge and `corrections retire`, the source's unchanged file was "already saved" each night, and the patient had no value at all.

**Cause.** `ingest` does not send the head's bytes again unless the head is listed as `mixed`. That knew nothing of rows lost to a purged mask that has since ended.

**Fix.** A head is `mixed` if it was purged or lost rows to masks as it came in, and a withdrawn correction of its source has purged masks. The order of the two is
not asked, since a release may wait in a draft while the correction is retired.

**Cost.** While a listed head is purged or has lost such rows, listing the sources reads the batches' records once. A source with such a retired correction may then
have an unchanged file compared each night.

**Test.** `an_unchanged_file_brings_back_what_a_retired_purged_correction_had_deleted` in `crates/cli/tests/drafts/corrections.rs`.
