# A forced draft put an old release over a newer one

**Found by** a review of 0.6.

**How it showed.** Monday's rows replaced Tuesday's.

**Cause.** The flags skipped the comparison of heads.

**Fix.** They no longer skip it for releases. See [parents of releases](../parents-of-releases.md).

**Test.** `cli/tests/drafts/parents.rs`.
