# A release of quads went through all earlier ones

**Found by** a review of 0.6.

**How it showed.** Each night took longer than the last.

**Cause.** Questions about heads scanned every graph of every release.

**Fix.** Only the places where a graph comes or goes are indexed. See [parents of releases](../parents-of-releases.md).

**Test.** The test in `writes/src/releases.rs`.
