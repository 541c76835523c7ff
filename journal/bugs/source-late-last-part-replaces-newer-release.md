# A late last part replaced a newer release

**Found by** a review of 0.6.

**How it showed.** Monday's release was saved over Tuesday's.

**Cause.** Only the last part was judged.

**Fix.** The catalog notes when the first part came, and a later head refuses the release. See [parents of releases](../parents-of-releases.md).

**Test.** `cli/tests/drafts/parents.rs`.
