# No corrections were listed between an upgrade and the first run

**Found by** a review of 0.6.

**How it showed.** The list was empty, with status 0.

**Cause.** A closure of 0.5 has no stamps for edits.

**Fix.** The answer is 503 until the closure has been rebuilt. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `crates/cli/tests/backup/fifth_release.rs`.
