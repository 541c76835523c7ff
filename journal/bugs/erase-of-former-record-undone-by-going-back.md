# Going back brought back somebody whom a later release had dropped

**Found by** an independent test of the nightly job.

**How it showed.** She was erased after her release had been replaced. Ingesting that release again published her, with status 0.

**Cause.** `ingest` knows an erasure by its patch, and `erase` had nothing to delete. Even a patch counted only if it took rows of the file.

**Fix.** `erase` always leaves a patch. Any erasure counts that came while some of the file was undone or withdrawn. To refuse after every purge would have stopped going back altogether. The empty patch comes after the purge, since a version just before it would cut off followers.

**Test.** `going_back_brings_back_nobody_who_was_erased_after_her_release_had_gone`.

**Cost.** Such an erasure makes one more version.
