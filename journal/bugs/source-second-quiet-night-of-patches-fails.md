# A second quiet night failed the job

**Found by** a review of 0.6.

**How it showed.** An empty patch was refused as saved before.

**Cause.** The command went by the earlier record alone.

**Fix.** It sends the patch on condition that it changes no row. See [parents of releases](../parents-of-releases.md).

**Test.** `cli/tests/drafts/parents.rs`.
