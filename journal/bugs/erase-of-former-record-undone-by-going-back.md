# Going back brought back somebody whom a later release had dropped

**Found by** an independent test of the nightly job.

**How it showed.** She was erased after her release had been replaced. Ingesting that release again published her, with status 0.

**Cause.** `ingest` knows an erasure by its patch, and `erase` had nothing to delete. Even a patch counted only if it took rows of the file.

**Fix.** `erase` always leaves a patch. Any erasure counts that came while some of the file was undone or withdrawn. To refuse after every purge would have stopped going back altogether. The empty patch goes into the purge's own version.

An independent test broke the first mend in four ways. The patch came after the purge, so an interrupted command left none. A later replacement hid the erasure, as only a triple's last removal is found. A confined token saw no erasure. And the same file under a dated name counted as new. So the node now judges the batches up to the last erasure apart, and a file is compared with every release of its graph.

**Test.** `going_back_brings_back_nobody_who_was_erased_after_her_release_had_gone`, and the two tests `an_erasure_…` beside it.

**Cost.** After an erasure, an edited file may be read twice. A confined writer can learn that there has been one.
