# An import was emptied under a source of quads

**Found by** an independent test of 0.6.

**How it showed.** Inferred facts vanished.

**Cause.** Such a release records no imports, which was taken to mean that it has none.

**Fix.** Its rows are read. So dropping an import reads all sources of quads once, as it already did after a purge.

**Test.** `cli/tests/drafts/releases.rs`.
