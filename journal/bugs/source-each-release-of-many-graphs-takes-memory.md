# Each release of many graphs took memory for good

**Found by** a review of 0.6.

**How it showed.** Patches of one row took a node past `--memory`.

**Cause.** Each node kept a head for each graph of each release.

**Fix.** Releases share their lists of graphs. See [parents of releases](../parents-of-releases.md).

**Test.** The test in `writes/src/releases.rs`.
