# A refused publication left its draft unreadable

**Found by** a review of 0.6.

**How it showed.** Each read got 409.

**Cause.** The base moved before the heads were compared.

**Fix.** They are compared first, unless the draft has imports. See [parents of releases](../parents-of-releases.md).

**Test.** `cli/tests/drafts/parents.rs`.
