# A draft dropped a release that equalled a live one

**Found by** a review of 0.6.

**How it showed.** It was published with Monday's rows.

**Cause.** The release counted as unchanged by a head that the draft did not have.

**Fix.** It is then saved as an empty difference from that head. See [parents of releases](../parents-of-releases.md).

**Test.** `cli/tests/drafts/parents.rs`.
