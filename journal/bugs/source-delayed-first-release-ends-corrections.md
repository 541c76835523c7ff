# A stalled first release ended corrections

**Found by** a review of 0.6.

**How it showed.** It was saved as the second, and still reset the graph.

**Cause.** A whole release was saved on no condition.

**Fix.** It is saved only while its parent is the head. See [parents of releases](../parents-of-releases.md).

**Test.** `cli/tests/drafts/parents.rs`.
