# A name in a script without spaces outlived its erasure

**Found by** an independent test of 244adcba, which had caused it.

**How it showed.** After `erase`, a reason in Japanese still had the person's whole name.

**Cause.** Reasons were compared with the erased values word by word.

**Fix.** [An erasure takes all earlier reasons](erase-keeps-reason-of-person-whom-source-has-dropped.md), whatever they say.

**Test.** `a_reason_outlives_backups_and_purges_until_an_erasure` in `crates/cli/tests/drafts/corrections.rs`.
