# A late try replaced a newer release

**Found by** a review of 0.6.

**How it showed.** A withdrawn status came back.

**Cause.** An unchanged release under a derived id left no record.

**Fix.** The command names the head that the release is to follow. See [parents of releases](../parents-of-releases.md).

**Test.** `cli/tests/drafts/parents.rs`.
