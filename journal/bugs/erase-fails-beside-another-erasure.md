# An erasure failed if another purged meanwhile

**Found by** a review of 0.6.

**How it showed.** With a tag, one in ten exited with 404 or 410, with the person blocked but not deleted.

**Cause.** The other's purge discards a redaction's scratch draft, or replaces the tag's closure.

**Fix.** Both get 503, which the command retries.

**Test.** `erasures_side_by_side_all_reach_a_tag` in `cli/tests/runs/erase_places.rs`.
