# A correction with a shared text killed each leader

**Found by** a review of 0.6.

**How it showed.** One text of 20 kB in 90,000 rows took each leader past its memory.

**Cause.** Each row of a whole chunk got its own copies of its terms.

**Fix.** Rows share their terms, each term is looked up once, and a listing is bounded by bytes. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `rows_share_the_text_of_their_terms` in `crates/read/src/corrections/rows.rs`.
