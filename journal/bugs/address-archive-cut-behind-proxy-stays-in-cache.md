# An archive that was cut behind a proxy stayed in the cache

**Found by** an independent test of the fixes. [A fix](address-cut-archive-stays-in-cache.md) had left it.

**Cause.** A last chunk counted as proof of the end, though a proxy sends one after a broken answer too.

**Fix.** Any archive without a length is unpacked before it is recorded.

**Test.** `an_etag_stands_only_for_a_whole_file_at_one_address_that_has_not_changed_meanwhile`.
