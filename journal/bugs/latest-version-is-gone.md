# A read of the latest version got 410

**Shown by** `promise-latest-version-is-gone`. **Cause:** exports, proofs and `/store` chose the latest version, and then opened or held it by its number, after a purge had dropped it.

**Fix.** In `read/versions/reader`, only the first opening of a version that the client named says that it is gone. Any later failure is 503, and a client that pinned the version gets its 410 when it tries again.

**Test.** `the_latest_version_is_never_gone`.
