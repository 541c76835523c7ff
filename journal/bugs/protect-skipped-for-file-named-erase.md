# A file named erase- passed protection

**Found by** the review of 0.4. **Shown by** `protect-skipped-for-file-named-erase`: an administrator's patch changed a protected graph.

**Cause.** An erasure was known by its id's prefix.

**Fix.** `erase` says so with `erasure=true`, which the record keeps. Such a batch may only delete.

**Test.** `only_an_erasure_passes_protection_and_no_writer_takes_it_back`.

**Cost.** The `erase` command of 0.4 no longer passes protection.
